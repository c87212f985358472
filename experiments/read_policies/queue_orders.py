#!/usr/bin/env python3
"""Compare orders of gets on an ideal 10 Gbit/s link at 80% load, with sizes from 1 to 64 MiB."""

import heapq
import math
import random
from collections.abc import Callable
from functools import partial

MIB_PER_MS = 1.25e6 / 2**20
MEAN_SIZE_MIB = 63 / math.log(64)

# From the remaining MiB and the MiB delivered before the get arrived. The lowest is served first.
Priority = Callable[[float, float], float]


def age_linearly(weight: float, remaining_mib: float, position_mib: float) -> float:
    return remaining_mib + weight * position_mib


def age_exponentially(half_life_mib: float, remaining_mib: float, position_mib: float) -> float:
    return math.log2(remaining_mib) + position_mib / half_life_mib


def simulate_queue(get_priority: Priority, get_count: int = 400_000) -> list[tuple[float, float]]:
    """Return the latency in ms and the size in MiB of each get, sorted by latency."""
    generator = random.Random(1)
    queue: list[tuple[float, float, float, float, float]] = []
    samples = []
    now = delivered_mib = 0.0
    for _ in range(get_count):
        arrival_time = now + generator.expovariate(0.8 * MIB_PER_MS / MEAN_SIZE_MIB)
        while queue:
            _, remaining_mib, position_mib, start_time, size_mib = heapq.heappop(queue)
            step_mib = min(remaining_mib, (arrival_time - now) * MIB_PER_MS)
            now += step_mib / MIB_PER_MS
            delivered_mib += step_mib
            if step_mib < remaining_mib:
                state = (remaining_mib - step_mib, position_mib)
                heapq.heappush(queue, (get_priority(*state), *state, start_time, size_mib))
                break
            samples.append((now - start_time, size_mib))
        now, size_mib = arrival_time, 64 ** generator.random()
        state = (size_mib, delivered_mib)
        heapq.heappush(queue, (get_priority(*state), *state, now, size_mib))
    return sorted(samples)


def get_percentile(samples: list[tuple[float, float]], fraction: float) -> float:
    return samples[int(len(samples) * fraction)][0]


def main() -> None:
    print("| aging | p50 | p99 | p99.9 | p99 under 4 MiB |\n" + "| --- " * 5 + "|")
    orders = {
        f"linear, weight {weight}": partial(age_linearly, weight)
        for weight in (0, 0.03, 0.1, 0.3, 1000)
    }
    orders |= {
        f"half-life {size} MiB": partial(age_exponentially, size) for size in (64, 128, 256, 1024)
    }
    for name, get_priority in orders.items():
        samples = simulate_queue(get_priority)
        figures = [get_percentile(samples, fraction) for fraction in (0.5, 0.99, 0.999)]
        figures.append(get_percentile([sample for sample in samples if sample[1] < 4], 0.99))
        print(f"| {name} |", *(f"{figure:.1f} |" for figure in figures))


if __name__ == "__main__":
    main()
