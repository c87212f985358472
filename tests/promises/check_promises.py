"""Records real clients while nodes fail, and checks the record. See docs/internals/testing.md."""

import argparse
import json
import os
import re
import sys
from collections import Counter
from dataclasses import asdict
from pathlib import Path

from checker import check_calls
from deployment import Deployment
from record import Call, load_calls
from scenario import Scenario
from seeded_faults import detect_seeded_faults
from values import ValueGenerator, write_pattern

import stripecache

PHASES = [
    "idle",
    "pauses",
    "reloads",
    "controller",
    "backfill",
    "kills",
    "joins",
    "rack",
    "combined",
]
CRASH_PATTERN = re.compile(r"Sanitizer|check failed:|terminate called|fatal signal")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="a new directory for the record and the logs")
    parser.add_argument("--seed", type=int, default=1, help="of the calls and the faults")
    parser.add_argument("--phases", nargs="*", choices=PHASES, default=PHASES, help="in order")
    parser.add_argument("--nodes", type=int, default=40, help="initially, in 10 racks")
    parser.add_argument("--memory-mb", type=int, default=350, help="of each node")
    parser.add_argument("--scale-divisor", type=int, default=1, help="of the sizes, 1 to 64 MB")
    parser.add_argument("--in-use-share", type=float, default=0.2, help="of the capacity")
    return parser.parse_args()


def report_coverage(calls: list[Call], scenario: Scenario) -> list[str]:
    """Prints the counts, and returns a failure for each kind of event that the run lacks."""
    counts = Counter(f"{call.interface} {call.operation} {call.outcome}" for call in calls)
    counts.update(f"miss {call.detail}" for call in calls if call.outcome == "miss" and call.detail)
    for path in scenario.deployment.directory.glob("mix-*.log"):
        for line in re.findall(r"^\{.*\}$", path.read_text(), re.MULTILINE):
            counts.update(json.loads(line))
    reads = [call for call in calls if call.operation in ("get", "range") and call.outcome == "ok"]
    print(f"{len(calls)} calls, {sum(call.size for call in reads) / 1e9:.1f} GB verified")
    for counter in counts, scenario.counts:
        print(", ".join(f"{name}: {count}" for name, count in sorted(counter.items())))
    required_events = ["host_cache_hits", "miss deleted", "miss expired", "miss evicted"] + [
        f"{interface} {event}"
        for interface in ("python", "s3")
        for event in ("get ok", "range ok", "set ok", "delete ok", "list ok", "get denied")
    ]
    return [f"the run has no {event}" for event in required_events if not counts[event]]


def report_violations(calls: list[Call], scenario: Scenario) -> list[str]:
    violations = check_calls(calls)
    failures = []
    for kind, count in Counter(violation.kind for violation in violations).items():
        examples = [violation.call for violation in violations if violation.kind == kind]
        failures.append(f"{count} {kind} on {len({call.key for call in examples})} keys")
        if kind == "unjustified_miss":
            keys = sorted({call.key for call in examples})[:100]
            causes = Counter(scenario.deployment.inspect_key(k).get("eviction_cause") for k in keys)
            print(f"eviction causes of the unjustified misses: {causes}")
        for call in examples[:3]:
            event = [text for time, text in scenario.events if time <= call.end][-1]
            print(f"{kind} at {call.start - scenario.events[0][0]:.1f} s, after {event}: {call}")
    path = scenario.deployment.directory / "violations.json"
    path.write_text(json.dumps([asdict(violation) for violation in violations]))
    return failures


def main() -> int:
    arguments = parse_arguments()
    if os.getpid() != 1:  # The end of this process must end all daemons and clients.
        command = "unshare --pid --net --ipc --fork --kill-child --mount-proc sh -c"
        script = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && exec "$@"'
        os.execvp("unshare", [*command.split(), script, "sh", sys.executable, *sys.argv])
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_CONFIG_FILE=os.devnull,
        AWS_SHARED_CREDENTIALS_FILE=os.devnull,
        AWS_EC2_METADATA_DISABLED="true",
    )
    directory = arguments.directory.resolve()
    (directory / "calls").mkdir(parents=True)
    write_pattern(directory / "pattern", arguments.seed)
    executable = Path(stripecache.__file__).resolve().parents[2] / "bin" / "stripecache"
    deployment = Deployment(executable, directory, arguments.seed, arguments.scale_divisor)
    scenario = Scenario(
        deployment, arguments.nodes, arguments.memory_mb * 10**6, arguments.in_use_share
    )
    scenario.run_phases(arguments.phases)
    (directory / "events.json").write_text(json.dumps([scenario.events, deployment.exit_times]))

    calls = load_calls(directory / "calls", deployment.exit_times)
    failures = scenario.failures + report_coverage(calls, scenario)
    failures += report_violations(calls, scenario)
    failures += [f"the worker {name} has failed" for name in deployment.failed_workers]
    for path in directory.rglob("*.log"):
        if CRASH_PATTERN.search(path.read_text(errors="replace")):
            failures.append(f"{path} reports a crash")
    results = detect_seeded_faults(calls, ValueGenerator(directory / "pattern"), arguments.seed)
    detected_faults = Counter(name for name, is_detected in results if is_detected)
    print(f"{detected_faults.total()} of {len(results)} seeded faults detected: {detected_faults}")
    failures += [f"undetected fault: {name}" for name, is_detected in results if not is_detected]
    (directory / "pattern").unlink()
    for failure in failures[:30]:
        print(f"failure: {failure}")
    print("FAIL" if failures else "PASS")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
