"""The tests that fsspec provides for its implementations."""

import uuid

import pytest

fsspec = pytest.importorskip("fsspec")
abstract = pytest.importorskip("fsspec.tests.abstract")


class TestFileSystem(
    abstract.AbstractFixtures,
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractOpenTests,
    abstract.AbstractPipeTests,
    abstract.AbstractPutTests,
):
    @pytest.fixture
    def fs(self, shared_cluster):
        return fsspec.filesystem("stripecache", address=shared_cluster.address)

    @pytest.fixture
    def fs_path(self):
        return uuid.uuid4().hex

    @pytest.fixture
    def supports_empty_directories(self):
        return False
