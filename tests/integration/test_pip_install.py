"""Installs the Python package with pip and uses it outside the checkout."""

import os
import subprocess

import pytest

from harness import SOURCE_DIRECTORY


@pytest.mark.release_only
@pytest.mark.skipif(not (SOURCE_DIRECTORY / ".git").exists(), reason="requires a git checkout")
def test_wheel_from_git_url_works_in_a_new_environment(start_cluster, tmp_path):
    environment = os.environ | {"STRIPECACHE_ADDRESS": start_cluster(nodes=7).address}
    del environment["PYTHONPATH"]
    environment["CMAKE_BUILD_TYPE"] = "None"  # Compiles faster without optimization.

    def run_program(*command):
        subprocess.run(command, cwd=tmp_path, env=environment, check=True)

    url = f"git+{SOURCE_DIRECTORY.as_uri()}"
    run_program("/usr/bin/python3", "-m", "pip", "wheel", "--no-index", "--no-build-isolation", url)
    run_program("/usr/bin/python3", "-m", "venv", "venv")
    run_program("venv/bin/pip", "install", "--no-index", *tmp_path.glob("stripecache-*.whl"))
    script = (
        "import stripecache; c = stripecache.Client(); c.set('k', b'v'); assert c.get('k') == b'v'"
    )
    run_program("venv/bin/python", "-c", script)
    assert list(tmp_path.glob("venv/lib/*/site-packages/stripecache/py.typed"))
