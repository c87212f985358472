"""The rows of network.py for the host cache. See docs/internals/benchmark-scripts.md."""

from catalog import GET_P99
from experiment import Metric
from network_host_rows import CLIENT_CPU_PER_GB
from network_rows import GET_P50, NETWORK, Row

LINKS = f"{NETWORK} --link-rate=10Gbit --skip-preload"
LOAD = f"{LINKS} --client-hosts=4 --processes=32 --link-load=0.4 --warm-up=2s --duration=10s"
ONE_HOST = f"{LINKS} --client-hosts=1 --nodes=16"
LINK_SHARE = Metric("link/value", "get.received_over_value_bytes")
# A row without a suffix measures the full cache.
SUFFIXES = {"cache": "", "transfers": "-transfers", "none": "-none"}


def create_load_variant(workload: str, sharing: str) -> dict[str, str]:
    return {f"{workload}@{sharing}": f"{LOAD} --sharing={sharing} '--run=$CACHE_LOAD {workload}'"}


def create_probe_variant(name: str, sharing: str, arguments: str = "") -> dict[str, str]:
    arguments += f" --sharing={sharing} '--run=$CACHE_PROBE {name}'"
    return {f"{name}@{sharing}": f"{ONE_HOST} {arguments}"}


def create_fan_out_row(sharing: str) -> Row:
    return Row(
        figures=[Metric("first/lone", "fan-out.first_over_lone"), Metric("ms", "fan-out.last_ms")]
    ).add_targets(
        create_probe_variant("fan-out", sharing, "--processes=64"),
        {},
        (Metric("link", "fan-out.link_copies"), 1.1),
        (Metric("last/lone", "fan-out.last_over_lone"), 1.5),
        (Metric("memory", "fan-out.memory_copies"), 1.2),
    )


def create_hit_row(sharing: str) -> Row:
    names = ["get_object", "get", "range", "round_trip", "ray"]
    return Row(figures=[Metric(f"{name} ms", f"hit.{name}_ms") for name in names]).add_targets(
        create_probe_variant("hit", sharing),
        {},
        (Metric("link/get_object", "hit.get_object_speedup", is_higher_better=True), 30),
        (Metric("get_object/ray", "hit.over_ray"), 2),
        (Metric("link/get", "hit.get_speedup", is_higher_better=True), 8),
    )


def create_memcached_row(workload: str, sharing: str) -> Row:
    peer = f"{LOAD} --backend=memcached '--run=$CACHE_LOAD {workload}'"
    return Row(figures=[LINK_SHARE]).add_targets(
        create_load_variant(workload, sharing),
        {f"memcached-cubic@{workload}": peer},
        (GET_P50, 1 / 2.5),
        (GET_P99, 1 / 6),
    )


def create_rows() -> dict[str, Row]:
    rows = {}
    for sharing, suffix in SUFFIXES.items():
        rows[f"fan-out{suffix}"] = create_fan_out_row(sharing)
        rows[f"hit{suffix}"] = create_hit_row(sharing)
        rows[f"mixed{suffix}"] = create_memcached_row("mixed", sharing)
    rows["reread"] = create_memcached_row("mixed-reread", "cache")
    for workload in "read-once", "overwritten":
        rows[workload] = Row().add_targets(
            create_load_variant(workload, "cache"),
            create_load_variant(workload, "none"),
            *((metric, 1.03) for metric in [GET_P50, GET_P99, CLIENT_CPU_PER_GB]),
        )
    rows["faults"] = Row().add_targets(
        create_load_variant("mixed --faults=all", "cache"),
        create_load_variant("mixed --faults=none", "cache"),
        (GET_P99, 1.1),
    )
    return rows


HOST_CACHE_ROWS = {f"cache-{name}": row for name, row in create_rows().items()}
