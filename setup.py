"""Builds the extension module with CMake. The package metadata is in pyproject.toml."""

import os
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class CMakeBuild(build_ext):
    def build_extension(self, extension: Extension) -> None:
        options = [f"-DPython_EXECUTABLE={sys.executable}", "-DSTRIPECACHE_CLIENT_ONLY=ON"]
        options += os.environ.get("STRIPECACHE_CMAKE_OPTIONS", "").split()
        self.spawn(["cmake", "-S", ".", "-B", self.build_temp, "-G", "Ninja", *options])
        self.spawn(["cmake", "--build", self.build_temp, "--target", "python_package"])
        module = Path(self.build_temp, "python", self.get_ext_filename(extension.name))
        self.copy_file(str(module), self.get_ext_fullpath(extension.name))


setup(ext_modules=[Extension("stripecache._native", [])], cmdclass={"build_ext": CMakeBuild})
