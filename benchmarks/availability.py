#!/usr/bin/python3
"""Prints the failure probabilities that journal/quorum-sizes.md compares."""

from math import comb

from runner import format_table

CLUSTER_SIZE = 200
GROUP_COUNT = 1024
DATA_CHUNK_COUNT = 10
PAUSED_FRACTION = 0.01


def compute_pause_probability(size: int, minimum: int) -> float:
    """Returns the probability that at least `minimum` of `size` nodes are paused."""
    return sum(
        comb(size, count) * PAUSED_FRACTION**count * (1 - PAUSED_FRACTION) ** (size - count)
        for count in range(minimum, size + 1)
    )


def compute_death_probability(size: int, minimum: int, dead_count: int) -> float:
    """Returns the probability that at least `minimum` of `size` nodes are among `dead_count`."""
    return sum(
        comb(dead_count, count) * comb(CLUSTER_SIZE - dead_count, size - count)
        for count in range(minimum, size + 1)
    ) / comb(CLUSTER_SIZE, size)


def compute_parity_row(parity: int) -> list[float]:
    width = DATA_CHUNK_COUNT + parity
    losses = [compute_death_probability(width, parity + 1, dead_count) for dead_count in (4, 30)]
    return [parity, width / DATA_CHUNK_COUNT, compute_pause_probability(width, parity + 1), *losses]


def compute_quorum_row(slot_count: int, quorum_size: int) -> list[float]:
    intersection_size = slot_count - quorum_size + 1
    spare_count = slot_count - DATA_CHUNK_COUNT - 3
    return [
        slot_count,
        quorum_size,
        compute_pause_probability(slot_count, spare_count + 1),
        compute_pause_probability(slot_count, intersection_size),
        GROUP_COUNT * compute_death_probability(slot_count, intersection_size, 30),
        GROUP_COUNT * compute_death_probability(slot_count, quorum_size, 30),
    ]


def print_table(header: list[str], rows: list[list[float]]) -> None:
    print(format_table(header, [[f"{value:.3g}" for value in row] for row in rows]), end="\n\n")


if __name__ == "__main__":
    print_table(
        ["m", "memory", "get waits", "lost of 4 dead", "lost of 30 dead"],
        [compute_parity_row(parity) for parity in range(1, 6)],
    )
    sizes = [(13, 10), (14, 10), (15, 10), (16, 9), (16, 10), (16, 11), (16, 13), (20, 12)]
    print_table(
        ["N", "Q", "set waits", "no quorum", "groups unavailable", "groups reset"],
        [compute_quorum_row(*size) for size in sizes],
    )
