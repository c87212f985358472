"""The rows of network.py whose results docs/benchmarks.md has. release.sh runs them."""

from catalog import CPU_PER_CALL, CPU_PER_GB, FAULTS, FULL_SIZE, GET_CALL, GET_P99, GET_RATE
from experiment import Metric
from host_cache_rows import HOST_CACHE_ROWS, LINKS
from network_host_rows import HOST_ROWS, OPEN_LOOP
from network_rows import GET_P50, PEERS, Row, create_concurrency_row

POOLED_COUNT = Metric("pooled gets", "pooled.count", is_higher_better=True)
POOLED_P50 = Metric("pooled p50", "pooled.p50_ms")
POOLED_P99 = Metric("pooled p99", "pooled.p99_ms")
POOLED_SMALL_P99 = Metric("pooled p99 <=4MiB", "pooled.small_p99_ms")
SET_P50 = Metric("set p50", "set.p50_ms")
RELEASE_METRICS = [POOLED_COUNT, POOLED_P50, POOLED_P99, POOLED_SMALL_P99, SET_P50, CPU_PER_CALL]

# runner.py turns both off.
TLS = "--tls=preferred"
DEFAULTS = f"{TLS} --sharing=cache"
MEMCACHED = PEERS["memcached-cubic"]
# Each duration gives over 10,000 gets in three rounds.
CPP_LOAD = f"{OPEN_LOOP} --processes=64 --logical-bytes=2GB --sample-file=$SAMPLE_FILE"
READ_ONCE = f"{LINKS} --client-hosts=4 --processes=64 --warm-up=1s --duration=13500ms"
MIXED = f"{LINKS} --client-hosts=6 --processes=48 --link-load=0.4 --warm-up=2s --duration=17500ms"


def list_gains(p50: float, p99: float, small_p99: float) -> list[tuple[Metric, float]]:
    return [(POOLED_P50, 1 / p50), (POOLED_P99, 1 / p99), (POOLED_SMALL_P99, 1 / small_p99)]


def format_python_load(arguments: str, workload: str, build_directory: str = "") -> str:
    """`build_directory` selects the servers and the client of an older release."""
    if not build_directory:
        return f"{arguments} '--run=$CACHE_LOAD {workload}'"
    return (
        f"{arguments} --tls=off --server-argument=--crash-retention=0s "
        f"'--run=$OLDER_SERVERS {build_directory} $CACHE_LOAD {workload}'"
    )


def create_cpp_rows() -> dict[str, Row]:
    load = f"{CPP_LOAD} --duration=12500ms"
    plain, tls = {"c++": load}, {"c++ tls": f"{load} {TLS}"}
    peer = {"c++ memcached": f"{load} {MEMCACHED}"}
    half_load = f"{CPP_LOAD} --link-load=0.5 --duration=4s"
    return {
        "c++": Row().add_targets(plain, peer, *list_gains(3.5, 1.4, 9), (CPU_PER_GB, 1.1)),
        "c++-tls": Row().add_targets(tls, plain, (POOLED_P50, 1.1), (POOLED_P99, 1.1)),
        "c++-faults": Row()
        .add_targets({"c++ faults": f"{load} {FAULTS}"}, plain, (POOLED_P99, 1.1))
        .add_targets({"c++ tls faults": f"{load} {TLS} {FAULTS}"}, tls, (POOLED_P99, 1.1)),
        "half-load": Row().add_targets(
            {"half load": half_load},
            {"half load memcached": f"{half_load} {MEMCACHED}"},
            (GET_P50, 1 / 2),
            (SET_P50, 1.4),
        ),
    }


def create_read_once_row() -> Row:
    workload, faults = "read-once", "read-once --faults=nodes"
    plain = {"once plain": format_python_load(f"{READ_ONCE} --sharing=none", workload)}
    defaults = {"once": format_python_load(f"{READ_ONCE} {DEFAULTS}", workload)}
    default_faults = {"once faults": format_python_load(f"{READ_ONCE} {DEFAULTS}", faults)}
    peer = {"once memcached": format_python_load(f"{READ_ONCE} {MEMCACHED}", workload)}
    older = {
        "once release": format_python_load(READ_ONCE, workload, "$RELEASE_BUILD"),
        "once baseline": format_python_load(READ_ONCE, workload, "$BASELINE_BUILD"),
    }
    older_faults = {
        "once baseline faults": format_python_load(READ_ONCE, faults, "$BASELINE_BUILD")
    }
    return (
        Row()
        .add_targets(plain, peer, *list_gains(3, 1.3, 7))
        .add_targets(plain, older, (GET_P50, 1))
        .add_targets(default_faults, defaults, (POOLED_P99, 1.1))
        .add_targets(default_faults, older_faults, (GET_P50, 1))
    )


def create_mixed_row() -> Row:
    defaults = {"mixed": format_python_load(f"{MIXED} {DEFAULTS}", "mixed")}
    faults = {"mixed faults": format_python_load(f"{MIXED} {DEFAULTS}", "mixed --faults=all")}
    peer = {"mixed memcached": format_python_load(f"{MIXED} {MEMCACHED}", "mixed")}
    baseline = {"mixed baseline": format_python_load(MIXED, "mixed", "$BASELINE_BUILD")}
    return (
        Row()
        .add_targets(defaults, peer, (POOLED_P50, 1 / 2.5), (POOLED_P99, 1 / 6))
        .add_targets(faults, defaults, (POOLED_P99, 1.1))
        .add_targets(defaults, baseline, (GET_P50, 1))
    )


def create_scaled_row() -> Row:
    load = f"--profile=scaled {FAULTS} --logical-bytes=1GB --warm-up=1s --duration=4200ms"
    variant, release = {"scaled": load}, {"scaled release": f"$RELEASE {load}"}
    # The p99 of be5ca7b was 2.8 ms on the machine for which the target of 2.0 ms was set.
    return (
        Row()
        .add_targets(variant, release, (CPU_PER_CALL, 0.5), (GET_P99, 2.0 / 2.8))
        .add_targets(variant, {"scaled baseline": f"$BASELINE {load}"}, (GET_P50, 1))
    )


def create_loopback_rows() -> dict[str, Row]:
    rows = {}
    for name, ratio, process_count, bound in [
        ("reads", "1:0", 1, (GET_RATE, 2.0)),
        ("8:1", "8:1", 32, (GET_RATE, 2.0)),
        ("sets", "0:1", 32, (CPU_PER_GB, 1.3)),
    ]:
        # The baseline has one client process, and no option for it.
        load = f"{FULL_SIZE} --logical-bytes=2GB --warm-up=500ms --duration=2s --ratio={ratio}"
        processes = f"{load} --processes={process_count}"
        older = {
            f"{name} release": f"$RELEASE {processes}",
            f"{name} baseline": f"$BASELINE {load}",
        }
        peer = {f"{name} memcached": f"{processes} --backend=memcached"}
        rows[f"loopback-{name}"] = Row().add_targets({name: processes}, peer, bound)
        rows[f"older-{name}"] = Row().add_targets({name: processes}, older, (bound[0], 1))
    return rows


def create_link_rows() -> dict[str, Row]:
    single_get = f"{HOST_ROWS['host-64MiB'].variants['64MiB']} --duration=2s"
    long_path = create_concurrency_row(10_000, 30).variants["128get/1p@10000M30ms"]
    share = Metric("share", "link.useful_share_in", is_higher_better=True)
    return {
        "100G": Row().add_targets(
            {"100G": single_get},
            {"100G memcached": f"{single_get} {MEMCACHED}"},
            (GET_CALL, 1 / 3.3),
        ),
        "30ms": Row().add_targets({"30ms": long_path}, {}, (share, 0.85)),
    }


def create_probe_row(name: str) -> Row:
    row = HOST_CACHE_ROWS[name]
    variants = {name: f"{arguments} {TLS}" for name, arguments in row.variants.items()}
    targets = [target for target in row.targets if "ray" not in target.metric.path]
    return Row(variants, targets, [metric for metric in row.figures if "ray" not in metric.path])


RELEASE_ROWS = {
    f"release-{name}": row
    for name, row in {
        **create_cpp_rows(),
        "read-once": create_read_once_row(),
        "mixed": create_mixed_row(),
        "fan-out": create_probe_row("cache-fan-out"),
        "hit": create_probe_row("cache-hit"),
        "scaled": create_scaled_row(),
        **create_loopback_rows(),
        **create_link_rows(),
    }.items()
}
