"""Reads and overwrites keys until standard input ends, and fails on any miss, error or wrong value.

Usage: upgrade_load.py ADDRESS NAME. It uses only calls that every release has.
"""

import itertools
import random
import select
import sys

import pandas

import stripecache

KEY_COUNT = 60


def make_value(key, sequence_number):
    generator = random.Random(f"{key}/{sequence_number}")
    size = generator.choice([0, 100, 70_000, 1_500_000])
    is_compressible = generator.random() < 0.5
    return (
        generator.randbytes(100) * (size // 100) if is_compressible else generator.randbytes(size)
    )


def run_load(address, name):
    cache = stripecache.Client(address, timeout=60)
    frame = pandas.DataFrame({"count": range(1000), "label": ["a", "b"] * 500})
    shared_keys = [f"shared/{index}" for index in range(KEY_COUNT)]
    if cache.stat("frame") is None:
        for key in shared_keys:
            cache.set(key, make_value(key, 0))
        cache.set_object("frame", frame)
    own_values = {}
    print("ready", flush=True)
    for sequence_number in itertools.count():
        key = shared_keys[sequence_number % KEY_COUNT]
        assert cache.get_range(key, 50, 66_000) == make_value(key, 0)[50:66_050], key
        assert cache.get(key) == make_value(key, 0), key
        key = f"{name}/{sequence_number % KEY_COUNT}"
        assert cache.get(key) == own_values.get(key), key
        if sequence_number % 7 == 0:
            cache.delete(key)
            own_values[key] = None
        else:
            own_values[key] = make_value(key, sequence_number)
            cache.set(key, own_values[key])
        has_input_ended = select.select([sys.stdin], [], [], 0.01)[0]
        if has_input_ended:
            break
    assert all(cache.get(key) == make_value(key, 0) for key in shared_keys)
    pandas.testing.assert_frame_equal(cache.get_object("frame"), frame)
    print(sequence_number)


run_load(*sys.argv[1:])
