#!/usr/bin/env python3
"""Measures many hosts that get one new 64 MiB object at once, over emulated links. Requires root.

Other arguments go to `stripecache bench`.
"""

import argparse
import tempfile
from pathlib import Path

from host_workloads import Call, write_trace
from runner import run_bench

SIZE_BYTES = 64 * 2**20
WARM_UP_SIZE_BYTES = 4 * 2**20
HOLDER_COUNT = 13


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--hosts", type=int, default=50)
    parser.add_argument("--link-rate", default="1Gbit", help="default: %(default)s")
    parser.add_argument("--objects-per-node", type=int, default=2, help="they allow replicas")
    options, bench_arguments = parser.parse_known_args()
    calls_by_host = [
        [
            Call(index / options.hosts, f"warm-up/{index}", WARM_UP_SIZE_BYTES, process_index=0),
            Call(2, "model", SIZE_BYTES, process_index=0),
        ]
        for index in range(options.hosts)
    ]
    with tempfile.TemporaryDirectory() as directory:
        write_trace(calls_by_host, Path(directory))
        with open(Path(directory) / "preload.csv", "a") as file:
            count = options.nodes * options.objects_per_node
            file.writelines(f"0,set,other/{index},{SIZE_BYTES}\n" for index in range(count))
        report = run_bench(
            *(f"--trace={directory}", "--profile=network", "--memory=500MB"),
            *(f"--nodes={options.nodes}", f"--threads={options.hosts}"),
            *(f"--link-rate={options.link_rate}", *bench_arguments),
        )
    gets = report["get"]
    latency = gets["size_classes"][-1]
    sent = sorted(report["balance"]["node_sent_bytes"], reverse=True)
    print(
        f"broadcast: p50 {latency['p50_ms']:.0f} ms, last {latency['max_ms']:.0f} ms,",
        f"link time {report['link']['get']['link_time_ms']['max']:.0f} ms;",
        f"top {HOLDER_COUNT} nodes {sum(sent[:HOLDER_COUNT]) / sum(sent):.0%},",
        f"hedges {report['counters'].get('get.hedge', 0)},",
        f"failed gets {gets['wrong'] + gets['misses'] + gets['errors']}",
    )


if __name__ == "__main__":
    main()
