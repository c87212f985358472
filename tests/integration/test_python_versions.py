"""Stored objects pass between library versions, and between this package and earlier releases.

STRIPECACHE_TEST_INTERPRETERS lists further Python interpreters, separated by spaces.
"""

import json
import os
import subprocess
import sys

import pytest

import stripecache

from harness import SOURCE_DIRECTORY, run_stripecache

RELEASED_COMMITS = {"0.1": "f0a8c11", "0.2": "e781e1f", "0.3": "be5ca7b"}
INTERPRETERS = [sys.executable, *os.environ.get("STRIPECACHE_TEST_INTERPRETERS", "").split()]
CURRENT_PACKAGE_PATH = os.environ["PYTHONPATH"]


def run_exchange(interpreter, package_path, *arguments):
    script = SOURCE_DIRECTORY / "tests/integration/object_exchange.py"
    environment = os.environ | {"PYTHONPATH": str(package_path)}
    return subprocess.check_output([interpreter, script, *arguments], env=environment)


def write_samples(package_path, directory):
    paths = {name: directory / f"interpreter-{index}" for index, name in enumerate(INTERPRETERS)}
    for interpreter, path in paths.items():
        run_exchange(interpreter, package_path, "write", path)
    return paths


def find_failures(interpreter, package_path, *sample_paths):
    return json.loads(run_exchange(interpreter, package_path, "read", *sample_paths))


@pytest.fixture(scope="module", params=RELEASED_COMMITS)
def release(request):
    return request.param


@pytest.fixture(scope="module")
def released_package_path(tmp_path_factory, release):
    tree = f"{RELEASED_COMMITS[release]}:python"
    archive = subprocess.run(["git", "archive", tree], cwd=SOURCE_DIRECTORY, capture_output=True)
    if archive.returncode != 0:
        pytest.skip("requires the git history")
    path = tmp_path_factory.mktemp("released_package")
    subprocess.run(["tar", "-x", "-C", path], input=archive.stdout, check=True)
    # The formats do not need the extension module, which __init__.py would import.
    (path / "stripecache/__init__.py").write_text("")
    return path


@pytest.fixture(scope="module")
def current_samples(tmp_path_factory):
    return write_samples(CURRENT_PACKAGE_PATH, tmp_path_factory.mktemp("current"))


@pytest.fixture(scope="module")
def released_samples(tmp_path_factory, released_package_path):
    return write_samples(released_package_path, tmp_path_factory.mktemp("released"))


@pytest.mark.parametrize("reader", INTERPRETERS)
def test_values_of_every_library_version_come_back_equal(current_samples, reader):
    assert find_failures(reader, CURRENT_PACKAGE_PATH, *current_samples.values()) == []


@pytest.mark.parametrize("reader", INTERPRETERS)
def test_values_of_the_released_package_come_back_equal(released_samples, reader):
    assert find_failures(reader, CURRENT_PACKAGE_PATH, *released_samples.values()) == []


@pytest.mark.parametrize("reader", INTERPRETERS)
def test_released_package_reads_current_values_or_names_the_upgrade(
    release, released_package_path, current_samples, reader
):
    for failure in find_failures(reader, released_package_path, current_samples[reader]):
        assert release == "0.1", failure
        if failure["sample"].startswith(("plain/", "packed/")):
            assert "requires stripecache 0.2 or later" in failure["error"]
        else:
            # It cannot read this sample from any writer.
            assert "error" in failure and failure["sample"] == "pandas/skipped_midnight", failure


def test_package_and_program_have_the_same_version():
    assert stripecache.__version__ in run_stripecache("--version").stdout.decode().split()
