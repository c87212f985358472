"""Runs a command under `stripecache bench --run` with the servers and the client of an older build.

The baseline's own `bench` has no links. This replaces each server with one of BUILD_DIRECTORY, in
the same network namespace and at the same address. It requires `--tls=off`, and
`--server-argument=--crash-retention=0s` so that no older node inherits a killed node's memory.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from runner import wait_until


def replace_server(
    server: dict[str, Any], namespace_path: str, executable: Path, state_path: Path
) -> "subprocess.Popen[bytes]":
    process_directory = Path(f"/proc/{server['pid']}")
    _, *arguments = (process_directory / "cmdline").read_text().rstrip("\0").split("\0")
    arguments = [word for word in arguments if word not in ("--tls=off", "--crash-retention=0s")]
    index = arguments.index("--state-file")
    is_controller = arguments[0] == "controller"
    arguments[index : index + 2] = ["--state-file", str(state_path)] if is_controller else []
    os.kill(server["pid"], signal.SIGKILL)
    sockets = ["nsenter", f"--net={namespace_path}", "ss", "--no-header", "--tcp", "--listening"]
    wait_until(lambda: not subprocess.check_output(sockets), 30, interval_seconds=0.005)
    return subprocess.Popen(
        [*sockets[:2], "setpriv", "--pdeathsig=KILL", executable, *arguments],
        cwd=state_path.parent,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    executable = options.build_directory / "bin" / "stripecache"
    cluster = json.loads((Path(os.environ["BENCH_DIRECTORY"]) / "cluster.json").read_text())
    servers = [*cluster["controllers"], *cluster["nodes"]]
    hosts = [cluster["options"]["controller_host"], *cluster["options"]["node_hosts"]]
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        # A stopped node does not report to the new controller.
        for server in servers:
            os.kill(server["pid"], signal.SIGSTOP)
        for server, host in zip(servers, hosts, strict=True):
            state_path = Path(directory) / "controller.state"
            process = replace_server(server, host["namespace_path"], executable, state_path)
            stack.enter_context(process)
            stack.callback(process.kill)
            server["pid"] = process.pid
        (Path(directory) / "cluster.json").write_text(json.dumps(cluster))

        def is_serving() -> bool:
            command = [executable, "set", "is-serving", os.devnull]
            return subprocess.run(command, stderr=subprocess.DEVNULL).returncode == 0

        wait_until(is_serving, 60)
        variables = {
            "BENCH_DIRECTORY": directory,
            "STRIPECACHE_BUILD_DIRECTORY": str(options.build_directory),
        }
        sys.exit(subprocess.call(options.command, env=os.environ | variables))


if __name__ == "__main__":
    main()
