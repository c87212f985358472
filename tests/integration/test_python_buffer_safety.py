"""Calls whose buffers other code reads or writes meanwhile."""

import mmap
import multiprocessing

import numpy
import pytest

import stripecache

STRIDE = 4096


def modify_bytes(array):
    while True:
        for digit in b"0123456789":
            array[::STRIDE] = digit


@pytest.mark.parametrize("compression", ["none", "lz4", "zstd"])
def test_changing_source_never_alters_other_bytes(shared_cluster, exit_stack, compression):
    numbers = numpy.random.default_rng(1).integers(50, size=200_000)
    original = numpy.frombuffer(b"".join(b"row,%d,ok\n" % n for n in numbers), numpy.uint8)
    source = numpy.frombuffer(mmap.mmap(-1, original.size), numpy.uint8)
    source[:] = original
    writer = multiprocessing.get_context("fork").Process(target=modify_bytes, args=(source,))
    writer.start()
    exit_stack.callback(writer.kill)
    client = exit_stack.enter_context(stripecache.Client(shared_cluster.address))
    client.set("changing", original)
    for _ in range(30):
        try:
            client.set("changing", source, compression=compression)
        except stripecache.RefusedError as error:
            assert "changed during the set" in str(error)
        stored = numpy.frombuffer(client.get("changing"), numpy.uint8)
        assert not (numpy.flatnonzero(stored != original) % STRIDE).any()
