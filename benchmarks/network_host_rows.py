"""The rows of network.py for client hosts with many processes or fast links."""

from catalog import FAULTS, FULL_SIZE, GET_CALL, GET_P99, GET_RATE, WORST_P99
from experiment import Metric
from network_rows import GET_P50, NETWORK, ONE_HOST, PROBE, SMALL_P99, TABLES, Row, list_peers

CLIENT_CPU_PER_GB = Metric("client CPU s/GB", "cpu.client_seconds_per_gb")

HOST_COUNT = 4
PROCESS_COUNTS = [1, 4, 16, 64]
# Each duration gives at least 2,000 gets.
OPEN_LOOP = f"{NETWORK} --client-hosts={HOST_COUNT} --link-rate=10Gbit --warm-up=1s --duration=8s"
TABLE_LOOP = f"{OPEN_LOOP} {TABLES} --logical-bytes=2GB --duration=9s"
PYTHON_LOAD = "--skip-preload '--run=$PYTHON_LOAD {}'"
INTERFERENCE_SCENARIOS = [
    *("get_many", "set_many", "sets", "compressed_sets"),
    *("slow_destination", "other_process", "stopped_process"),
]
LOAD_BOUNDS = [(GET_P50, 1 / 2.5), (GET_P99, 1 / 1.25), (SMALL_P99, 1 / 5)]


def compare_with_peers(
    name: str,
    arguments: str,
    *bounds: tuple[Metric, float],
    peer_arguments: str = "",
    backend: str = "",
) -> dict[str, Row]:
    peers = list_peers(f"@{name}", f"{arguments} {peer_arguments}", backend)
    return {name: Row().add_targets({name: arguments}, peers, *bounds)}


def create_open_loop_rows() -> dict[str, Row]:
    rows: dict[str, Row] = {}
    for count in PROCESS_COUNTS:
        processes = f"--processes={count * HOST_COUNT}"
        rows |= compare_with_peers(f"load-{count}p", f"{OPEN_LOOP} {processes}", *LOAD_BOUNDS)
        python_loop = f"{OPEN_LOOP} {processes} {PYTHON_LOAD.format('load')} --duration=8500ms"
        rows |= compare_with_peers(
            f"python-{count}p", python_loop, *LOAD_BOUNDS, backend="memcached"
        )
        rows |= compare_with_peers(
            f"tables-{count}p",
            f"{TABLE_LOOP} {processes}",
            (GET_P50, 1 / 2),
            (GET_P99, 1 / 4),
            peer_arguments="--peer-compression=lz4",
        )
    healthy = f"{OPEN_LOOP} --nodes=200 --memory=375MB --processes={16 * HOST_COUNT}"
    rows["faults"] = Row().add_targets(
        {"200-nodes+faults": f"{healthy} {FAULTS}"},
        {"200-nodes": healthy},
        (GET_P99, 1.1),
        (WORST_P99, 1.25),
    )
    return rows


def create_fast_link_rows() -> dict[str, Row]:
    gets = f"{ONE_HOST} --saturate --ratio=1:0 --warm-up=1s --duration=5s"
    rows = compare_with_peers(
        "64MiB", f"{gets} --link-rate=100Gbit --threads=1 --min-size=64MiB", (GET_CALL, 1 / 4)
    )
    for rate_gbit in 25, 100:
        # The full check would add the same CPU time to both clients, and bring their ratio near 1.
        arguments = f"{gets} --link-rate={rate_gbit}Gbit --threads=16 --sparse-check"
        rows |= compare_with_peers(
            f"{rate_gbit}G", arguments, (GET_RATE, 0.97), (CLIENT_CPU_PER_GB, 1.15)
        )
    return rows


def create_baseline_rows() -> dict[str, Row]:
    scaled = f"--profile=scaled {FAULTS} --logical-bytes=1GB --duration=8s"
    gets = f"{FULL_SIZE} --logical-bytes=4GB --ratio=1:0 --warm-up=1s --duration=3s"
    return {
        name: Row().add_targets(
            {name: arguments}, {f"baseline-{name}": f"$BASELINE {arguments}"}, (metric, 1)
        )
        for name, arguments, metric in [
            ("scaled", scaled, GET_P99),
            ("loopback-1p", f"{gets} --processes=1", GET_RATE),
            ("loopback-32p", f"{gets} --processes=32", GET_RATE),
        ]
    }


def create_probe_rows() -> dict[str, Row]:
    ratios = {"table-ratios": f"{ONE_HOST} --skip-preload '{PROBE} table-ratios'"}
    total, lowest, highest = (
        Metric(name, name, is_higher_better=True) for name in ["total", "lowest", "highest"]
    )
    overload = {
        "recovery": f"{OPEN_LOOP} --link-load=0.3 --duration=10s {PYTHON_LOAD.format('recovery')}"
    }
    recovery, backlog, retained = (
        Metric(name, name) for name in ["recovery s", "backlog s", "MiB"]
    )
    idle = {"idle-buffers": f"{ONE_HOST} --skip-preload '{PROBE} idle-buffers'"}
    return {
        "table-ratios": Row(figures=[lowest, highest]).add_targets(ratios, {}, (total, 3)),
        "recovery": Row(figures=[backlog]).add_targets(overload, {}, (recovery, 1)),
        "idle-buffers": Row().add_targets(idle, {}, (retained, 32)),
    }


def create_backfill_rows() -> dict[str, Row]:
    """Each duration is about that of the backfill, and gives over 10,000 gets."""
    readers = (
        f"{NETWORK} --link-rate=10Gbit --link-load=0.4 --tls=preferred --sharing=none "
        "--skip-preload --scale-divisor=4 --min-size=256KiB --max-size=16MiB --warm-up=2s"
    )
    bounds = {"p99_ratio": 1.2, "highest_usage": 1.05, "lost_reserved_count": 0}
    rows = {}
    for host_count, memory, duration in (1, "256MB", "34s"), (2, "375MB", "28s"):
        arguments = (
            f"{readers} --client-hosts={3 + host_count} --processes={8 * (3 + host_count)} "
            f"--memory={memory} --duration={duration} '--run=$QUOTAS --backfill-hosts={host_count}'"
        )
        rows[f"backfill-{host_count}"] = Row().add_targets(
            {f"backfill-{host_count}": arguments},
            {},
            *((Metric(name, f"backfill.{name}"), bound) for name, bound in bounds.items()),
        )
    return rows


def create_interference_rows() -> dict[str, Row]:
    """The rows share one run. Each target is the p99 in ms less the p99 alone."""
    arguments = f"{ONE_HOST} --link-rate=10Gbit --skip-preload --duration=2s --run=$INTERFERENCE"
    variant = {"interference": arguments}
    rows = {}
    for scenario in INTERFERENCE_SCENARIOS:
        row = rows[f"beside-{scenario.replace('_', '-')}"] = Row()
        for call in "get", "delete":
            row.add_targets(
                variant, {}, (Metric(f"{call} +ms", f"{scenario}.{call}.added_p99_ms"), 5)
            )
            row.figures.append(Metric(f"{call} alone", f"alone.{call}.p99_ms"))
    return rows


HOST_ROWS = {
    f"host-{name}": row
    for create_rows in [
        create_open_loop_rows,
        create_fast_link_rows,
        create_baseline_rows,
        create_probe_rows,
        create_backfill_rows,
        create_interference_rows,
    ]
    for name, row in create_rows().items()
}
