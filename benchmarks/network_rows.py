"""The variants and targets of network.py. See docs/internals/benchmark-scripts.md."""

from dataclasses import dataclass, field

from catalog import FAULTS, FULL_SIZE, GET_CALL, GET_P99, GET_RATE, SET_CALL, WORST_P99
from experiment import Metric, Target

GET_P50 = Metric("p50", "get.p50_ms")
GET_P90 = Metric("p90", "get.p90_ms")
SMALL_P99 = Metric("p99 <=4MiB", "small_get.p99_ms")
GET_OVER_LINK = Metric("p50/link", "link.get.over_link_time.p50")
GET_P99_OVER_LINK = Metric("p99/link", "link.get.over_link_time.p99")
SET_OVER_LINK = Metric("set/link", "link.set.over_link_time.p50")
WASTE = Metric("waste", "link.wasted_fraction")

NETWORK = "--profile=network"
ONE_HOST = f"{NETWORK} --client-hosts=1 --logical-bytes=2GB"
ONE_CALL = f"{ONE_HOST} --saturate --threads=1 --warm-up=1s --duration=5s"
# network.py replaces these names. A variant that starts with $BASELINE runs that program.
TABLES = "--value-directory=$DATA/tables"
PROBE = "--run=$PROBE"

# Each target compares with the best of these in each round. See journal/benchmark-fairness.md.
PEERS = {
    f"{backend}-{algorithm}": f"--backend={backend} --peer-congestion-control={algorithm}"
    for backend in ["memcached", "valkey"]
    for algorithm in ["cubic", "bbr"]
}


@dataclass
class Row:
    # The arguments of `stripecache bench`. Rows share the variants that have the same name.
    variants: dict[str, str] = field(default_factory=dict)
    targets: list[Target] = field(default_factory=list)
    # Metrics without a target, which the summary prints for the variant of the first target.
    figures: list[Metric] = field(default_factory=list)

    def add_targets(
        self,
        variants: dict[str, str],
        references: dict[str, str],
        *bounds: tuple[Metric, float],
    ) -> "Row":
        self.variants |= variants | references
        self.targets += [
            Target(metric, name, list(references), ratio)
            for metric, ratio in bounds
            for name in variants
        ]
        return self


def list_peers(suffix: str, arguments: str, backend: str = "") -> dict[str, str]:
    return {
        f"{name}{suffix}": f"{arguments} {peer}" for name, peer in PEERS.items() if backend in name
    }


def create_load_rows() -> dict[str, Row]:
    healthy = {"80%": NETWORK}
    faults = {"80%+faults": f"{NETWORK} {FAULTS}"}
    half_load = f"{NETWORK} --link-load=0.5"
    hedged: dict[str, str] = {}
    for delay in ["10ms", "50ms"]:
        arguments = f"{NETWORK} {FAULTS} --copies=3 --hedge-delay={delay}"
        hedged |= list_peers(f"-x3-{delay}", arguments, "memcached")
    fault_bounds = [(GET_P99, 1.15), (WORST_P99, 1.5)]
    return {
        "faults": Row().add_targets(faults, healthy, *fault_bounds),
        "hedged": Row().add_targets(faults, hedged, (GET_P99, 1 / 1.5)),
        "load-50": Row()
        .add_targets({"50%": half_load}, list_peers("@50", half_load), (GET_P50, 1), (SMALL_P99, 1))
        .add_targets({"50%+faults": f"{half_load} {FAULTS}"}, {"50%": half_load}, *fault_bounds),
    }


def create_single_call_rows() -> dict[str, Row]:
    # Many hosts give enough samples, and their calls are 0.3 s apart.
    idle = (
        f"{NETWORK} --client-hosts=32 --threads=32 --saturate --ratio=1:0 --idle-time=10s "
        "--warm-up=20s --duration=35s"
    )
    load = f"{NETWORK} --link-load=0.5"
    single = f"{ONE_CALL} --ratio=1:0"
    conditions = {"100ms": "delay=100ms", "10%loss": "loss=0.1", "1/40": "rate=250Mbit"}
    slow_node = Row()
    for name, arguments in {"single": single, "50%": load}.items():
        variants = {
            f"{name}+{label}": f"{arguments} --slow-node-{option}"
            for label, option in conditions.items()
        }
        slow_node.add_targets(variants, {name: arguments}, (GET_P90, 1.2), (GET_P99, 1.2))
    return {
        "single": Row().add_targets({"single": single}, {}, (GET_P99_OVER_LINK, 1.25)),
        "idle": Row().add_targets({"idle": idle}, {}, (GET_P99_OVER_LINK, 1.25)),
        "slow-node": slow_node,
    }


def format_closed_loop(rate_mbit: int, call_count: int, operation: str) -> str:
    """The largest size shrinks until one call of each thread takes 10 s of the link, or 8 GB."""
    total_bytes = min(10 * rate_mbit * 10**6 // 8, 8 * 10**9)
    max_size_bytes = min(max(total_bytes // call_count, 2**20), 2**26)
    return (
        f"{ONE_HOST} --link-rate={rate_mbit}Mbit --node-link-rate=10Gbit --saturate --warm-up=0 "
        f"--duration=8s --threads={call_count} --max-size={max_size_bytes} "
        f"--ratio={'1:0' if operation == 'get' else '0:1'}"
    )


def create_concurrency_row(rate_mbit: int, round_trip_ms: int) -> Row:
    row = Row()
    for operation, direction in [("get", "in"), ("set", "out")]:
        share = Metric("share", f"link.useful_share_{direction}", is_higher_better=True)
        for call_count, process_count in [
            (1, 1),
            (8, 1),
            (128, 1),
            (1000, 1),
            (64, 64),
            (1000, 64),
        ]:
            name = f"{call_count}{operation}/{process_count}p@{rate_mbit}M{round_trip_ms}ms"
            arguments = (
                f"{format_closed_loop(rate_mbit, call_count, operation)} "
                f"--processes={process_count} --round-trip={round_trip_ms}ms"
            )
            row.add_targets({name: arguments}, {}, (WASTE, 0.03))
            if call_count >= 8:
                row.add_targets({name: arguments}, {}, (share, 0.9))
    return row


def create_concurrency_rows() -> dict[str, Row]:
    rows = {
        f"concurrency-{rate_mbit}M-{round_trip_ms}ms": create_concurrency_row(
            rate_mbit, round_trip_ms
        )
        for rate_mbit, round_trip_ms in [(10_000, 0), (10_000, 30), (400, 0), (50, 30)]
    }
    variants = {f"1000{name}": format_closed_loop(10_000, 1000, name) for name in ["get", "set"]}
    connections = Metric("per node", "link.connections_per_server")
    return rows | {"connections": Row().add_targets(variants, {}, (connections, 4))}


def create_loopback_row() -> Row:
    row = Row()
    single = "--threads=1 --logical-bytes=2GB --warm-up=1s --duration=2s"
    for name, metric, ratio, load in [
        ("reads", GET_RATE, 0.95, "--duration=5s --ratio=1:0"),
        ("mixed", GET_RATE, 0.95, "--duration=5s"),
        ("get-64MiB", GET_CALL, 1.05, f"{single} --ratio=1:0 --min-size=64MiB"),
        ("get-1MiB", GET_CALL, 1.05, f"{single} --ratio=1:0 --max-size=1MiB"),
        ("set-64MiB", SET_CALL, 1.05, f"{single} --ratio=0:1 --min-size=64MiB"),
        ("set-1MiB", SET_CALL, 1.05, f"{single} --ratio=0:1 --max-size=1MiB"),
    ]:
        baseline = {f"baseline-{name}": f"$BASELINE {FULL_SIZE} {load}"}
        row.add_targets({name: f"{FULL_SIZE} {load}"}, baseline, (metric, ratio))
    return row


def create_compression_rows() -> dict[str, Row]:
    load = f"{NETWORK} {TABLES} --link-load=0.5"
    faults = {"tables+faults": f"{load} {FAULTS}"}
    compressing_peers: dict[str, str] = {}
    for codec in ["lz4", "zstd"]:
        compressing_peers |= list_peers(f"-{codec}", f"{load} --peer-compression={codec}")
    large_table = f"{ONE_CALL} {TABLES} --min-size=50MiB"
    table_set = f"{large_table} --ratio=0:1"
    large_set = "--threads=1 --min-size=64MiB --ratio=0:1 --logical-bytes=2GB --duration=3s"
    memory = f"{load} --logical-bytes=32GB --duration=5s"
    return {
        "tables": Row().add_targets(
            faults, list_peers("-tables", load), (GET_P50, 0.2), (GET_P99, 0.2)
        ),
        "tables-codec": Row().add_targets(
            faults, compressing_peers, (GET_P50, 0.5), (GET_P99, 0.5)
        ),
        "table-get": Row().add_targets(
            {"table-get": f"{large_table} --ratio=1:0"}, {}, (GET_OVER_LINK, 1 / 3)
        ),
        "table-memory": Row().add_targets(
            {"memory": memory}, {}, (Metric("Pss", "memory.node_pss_over_logical_bytes"), 0.35)
        ),
        "table-set": Row().add_targets(
            {"table-set": table_set}, list_peers("-table-set", table_set), (SET_CALL, 0.5)
        ),
        "random-set": Row()
        .add_targets(
            {"link-set": f"{NETWORK} --client-hosts=1 --saturate {large_set}"},
            {},
            (SET_OVER_LINK, 1.4),
        )
        .add_targets(
            {"loopback-set": f"{FULL_SIZE} {large_set}"},
            {"memcached-loopback-set": f"{FULL_SIZE} {large_set} --backend=memcached"},
            (SET_CALL, 1),
        ),
    }


def create_python_rows() -> dict[str, Row]:
    """Each row is a measurement of network_probe.py, and each metric one of its fields."""
    bounds_by_row: dict[str, dict[str, float]] = {
        "get-many": {"time/link": 1.1},
        "get-object": {"time/link": 1 / 3},
        "incompressible": {"get/none": 1.03, "set/none": 1.03},
        "columns": {"time/whole": 1 / 15, "bytes/needed": 1.3},
        "range": {"time/whole": 1 / 15, "bytes/needed": 1.3},
    }
    return {
        name: Row().add_targets(
            {name: f"{ONE_HOST} --skip-preload --link-rate=10Gbit '{PROBE} {name}'"},
            {},
            *((Metric(label, label), ratio) for label, ratio in bounds.items()),
        )
        for name, bounds in bounds_by_row.items()
    }


LINK_ROWS = {
    **create_load_rows(),
    **create_single_call_rows(),
    **create_concurrency_rows(),
    "loopback": create_loopback_row(),
    **create_compression_rows(),
    **create_python_rows(),
}
