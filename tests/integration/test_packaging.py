"""The installed tree and the Debian package, used from outside the build directory."""

import subprocess
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, EXECUTABLE

pytestmark = pytest.mark.release_only


def run_tool(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_program_starts_without_the_libraries_that_are_slow_to_load():
    libraries = run_tool("ldd", EXECUTABLE)
    assert [name for name in ("libabsl", "libcpp-httplib", "libcrypto") if name in libraries] == []


def test_program_does_not_contain_the_benchmark_or_the_local_cluster():
    symbols = run_tool("nm", "--demangle", EXECUTABLE)
    assert "stripecache::ExecuteTool" in symbols
    assert [name for name in ("RunBenchmark", "LocalCluster") if name in symbols] == []


def test_outside_project_uses_the_installed_client(shared_cluster, tmp_path):
    prefix, build_directory = tmp_path / "prefix", tmp_path / "build"
    run_tool("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    source_directory = Path(__file__).with_name("consumer")
    run_tool(
        "cmake", "-S", source_directory, "-B", build_directory, f"-DCMAKE_PREFIX_PATH={prefix}"
    )
    run_tool("cmake", "--build", build_directory)

    shared_cluster.set_value("source", b"value")
    run_tool(build_directory / "consumer", shared_cluster.address)
    program = prefix / "bin" / "stripecache"
    assert run_tool(program, "get", "destination", "--address", shared_cluster.address) == "value"


def test_debian_package_has_the_program_its_dependencies_and_the_units(tmp_path):
    run_tool("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("stripecache_*.deb")
    for library in ("libisal2", "libcpp-httplib"):
        assert library in run_tool("dpkg-deb", "--field", package, "Depends")

    root = tmp_path / "root"
    run_tool("dpkg-deb", "--extract", package, root)
    version = run_tool("dpkg-deb", "--field", package, "Version")
    assert run_tool(root / "usr/bin/stripecache", "--version") == f"stripecache {version}"
    assert "--link-rate" in run_tool(root / "usr/bin/stripecache", "bench", "--help")
    # Only the module with the HTTP client can give this error.
    arguments = ["--listen=127.0.0.1:0", "--etcd=https://127.0.0.1:1", "--etcd-ca-file=/dev/null"]
    command = [root / "usr/bin/stripecache", "controller", *arguments]
    assert "no PEM certificate" in subprocess.run(command, capture_output=True, text=True).stderr
    assert "tcp_bbr" in (root / "usr/lib/modules-load.d/stripecache.conf").read_text().split()
    assert "bbr" in (root / "usr/lib/sysctl.d/30-stripecache.conf").read_text().split()
    for role in ("controller", "gateway", "node", "s3-gateway"):
        assert (root / f"usr/lib/systemd/system/stripecache-{role}.service").is_file()
        assert (root / f"usr/share/stripecache/{role}.conf").is_file()
