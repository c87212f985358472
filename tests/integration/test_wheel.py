"""Runs the manylinux wheels outside the checkout. See `make test-wheels`."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import SOURCE_DIRECTORY

ROOT_DIRECTORIES = os.environ.get("STRIPECACHE_TEST_ROOTS", "").split()
INTERPRETERS = os.environ.get("STRIPECACHE_WHEEL_INTERPRETERS", "").split()
EXAMPLE = """
import ssl, sys
import stripecache

ssl.create_default_context()  # Initializes the interpreter's own OpenSSL.
frame = {"day": "today", "scores": [index / 7 for index in range(500_000)]}
with stripecache.Client(sys.argv[1], tls="required") as cache:
    cache.set_object("features/today", frame, ttl=3600)
    assert cache.get_object("features/today") == frame
    assert cache.get_or_compute("query/42", lambda: frame) == cache.get_object("query/42")
"""


@pytest.mark.parametrize("interpreter", INTERPRETERS)
def test_wheel_works_in_a_new_environment(start_cluster, tmp_path, interpreter):
    def run_program(*command):
        subprocess.run(command, cwd=tmp_path, env={}, check=True)

    wheels = f"--find-links={SOURCE_DIRECTORY / 'dist'}"
    run_program(interpreter, "-m", "venv", "venv")
    run_program("venv/bin/pip", "install", "--no-index", wheels, "stripecache")
    run_program("venv/bin/python", "-c", EXAMPLE, start_cluster(nodes=7).address)
    [module] = (tmp_path / "venv").rglob("_native.*.so")
    assert b"libssl.so" not in module.read_bytes(), "the wheel loads the system's OpenSSL"


@pytest.mark.parametrize("root", ROOT_DIRECTORIES)
def test_wheel_needs_no_compiler_or_system_library(start_cluster, root):
    def run_in_root(*command):
        subprocess.run([shutil.which("chroot"), root, *command], env={}, check=True)

    shutil.rmtree(Path(root, "wheels"), ignore_errors=True)
    shutil.copytree(SOURCE_DIRECTORY / "dist", Path(root, "wheels"))
    run_in_root("/usr/bin/python3", "-m", "venv", "--clear", "/venv")
    run_in_root("/venv/bin/pip", "install", "--no-index", "--find-links=/wheels", "stripecache")
    run_in_root("/venv/bin/python", "-c", EXAMPLE, start_cluster(nodes=7).address)
