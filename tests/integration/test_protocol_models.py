"""The Spin models of spec/."""

import subprocess

import pytest

from harness import SOURCE_DIRECTORY


@pytest.mark.release_only
def test_models_pass_and_fail_without_each_rule():
    subprocess.run([SOURCE_DIRECTORY / "spec" / "check.sh"], check=True, timeout=1200)
