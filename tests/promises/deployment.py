"""A local cluster with TLS and named tokens, an S3 gateway, and client hosts."""

import json
import os
import re
import secrets
import subprocess
import sys
import time
from dataclasses import asdict
from pathlib import Path
from typing import Any

from record import TEAM_PREFIXES
from worker import WorkerOptions

HOST_COUNT = 3
HOST_CACHE_SIZE = "400MB"
RACK_COUNT = 10
S3_ADDRESS = "127.0.0.1:9000"
Process = subprocess.Popen[bytes]


class Deployment:
    """Requires root, for the namespaces of the hosts. The caller's PID namespace ends it."""

    def __init__(self, executable: Path, directory: Path, seed: int, scale_divisor: int) -> None:
        self.executable, self.directory = executable, directory
        self.seed, self.scale_divisor = seed, scale_divisor
        self.address = ""
        self.s3_keys: dict[str, list[str]] = {}
        self.hosts: list[Process] = []
        self.workers: dict[str, Process] = {}
        self.exit_times: dict[str, float] = {}
        self.failed_workers: list[str] = []

    def start_cluster(self, node_count: int, memory_bytes: int) -> None:
        for name in "admin", "node":
            (self.directory / f"{name}.token").write_text(secrets.token_hex(32))
        daemon_options = [
            "--tls=required",
            f"--admin-token-file={self.directory}/admin.token",
            f"--node-secret-file={self.directory}/node.token",
        ]
        self.run_cluster_command(
            "up",
            f"--nodes={node_count}",
            f"--racks={RACK_COUNT}",
            f"--memory={memory_bytes}",
            f"--scale-divisor={self.scale_divisor}",
            *(f"--{role}-argument={o}" for role in ("node", "controller") for o in daemon_options),
        )
        self.address = self.read_description()["address"]
        for team, prefixes in TEAM_PREFIXES.items():
            token = self.run_command("token", "create", team, *(f"--write={p}" for p in prefixes))
            (self.directory / f"{team}.token").write_text(token)
            output = self.run_command("token", "s3-keys", f"--token-file={team}.token")
            self.s3_keys[team] = re.findall(r"^export AWS_\w+=(\w+)$", output, re.MULTILINE)
        for _ in range(HOST_COUNT):
            script = "mount -t tmpfs tmpfs /dev/shm && echo && exec sleep infinity"
            command = ["unshare", "--mount", "--ipc", "sh", "-c", script]
            self.hosts.append(subprocess.Popen(command, stdout=subprocess.PIPE))
            assert self.hosts[-1].stdout and self.hosts[-1].stdout.readline()
        self._start_gateway()

    def _start_gateway(self) -> None:
        command = (
            "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=gateway"
            " -addext subjectAltName=IP:127.0.0.1 -keyout gateway.key -out gateway.crt"
        )
        subprocess.run(command.split(), cwd=self.directory, check=True, capture_output=True)
        self._start_process(
            "s3-gateway",
            0,
            str(self.executable),
            "s3-gateway",
            f"--listen={S3_ADDRESS}",
            f"--address={self.address}",
            f"--token-file={self.directory}/admin.token",
            "--require-token",
            "--tls=required",
            f"--tls-certificate-file={self.directory}/gateway.crt",
            f"--tls-key-file={self.directory}/gateway.key",
        )

    def _start_process(self, name: str, host_index: int, *command: str) -> Process:
        with open(self.directory / f"{name}.log", "wb") as log:
            return subprocess.Popen(
                ["nsenter", "--mount", "--ipc", f"--target={self.hosts[host_index].pid}", *command],
                env=os.environ | {"STRIPECACHE_HOST_CACHE_SIZE": HOST_CACHE_SIZE},
                stdout=log,
                stderr=log,
            )

    def start_worker(
        self, task: str, team: str, host_index: int, keys: list[str], **options: float
    ) -> str:
        name = f"{task}-{team}-{len(self.workers)}"
        worker_options = WorkerOptions(
            directory=str(self.directory),
            name=name,
            team=team,
            task=task,
            seed=self.seed,
            address=self.address,
            s3_url=f"https://{S3_ADDRESS}",
            s3_keys=self.s3_keys[team],
            scale_divisor=self.scale_divisor,
            keys=keys,
            **options,
        )
        options_path = self.directory / f"{name}.json"
        options_path.write_text(json.dumps(asdict(worker_options)))
        script = str(Path(__file__).with_name("worker.py"))
        self.workers[name] = self._start_process(
            name, host_index % HOST_COUNT, sys.executable, script, str(options_path)
        )
        return name

    def wait_for_workers(self, names: list[str], signal_number: int = 0) -> None:
        """Sends the signal first. A worker fails unless it exits with 0 or by that signal."""
        for name in names:
            self.workers[name].send_signal(signal_number)
        for name in names:
            if self.workers[name].wait(timeout=120) not in (0, -signal_number):
                self.failed_workers.append(name)
            self.exit_times[name] = time.monotonic()

    def run_command(self, *arguments: str, exit_codes: tuple[int, ...] = (0,)) -> str:
        environment = {"STRIPECACHE_ADDRESS": self.address, "STRIPECACHE_TOKEN_FILE": "admin.token"}
        result = subprocess.run(
            [self.executable, *arguments],
            cwd=self.directory,
            env=os.environ | environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
        if result.returncode not in exit_codes:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def fetch_json(self, *arguments: str, exit_codes: tuple[int, ...] = (0,)) -> Any:
        return json.loads(self.run_command(*arguments, "--json", exit_codes=exit_codes))

    def run_cluster_command(self, *arguments: str) -> None:
        self.run_command("cluster", *arguments, f"--directory={self.directory}/cluster")

    def inject_fault(self, action: str, indexes: list[int], role: str = "node") -> None:
        for index in indexes:
            self.run_cluster_command("fault", action, f"--{role}={index}")

    def read_description(self) -> Any:
        return json.loads((self.directory / "cluster" / "cluster.json").read_text())

    def inspect_key(self, key: str) -> Any:
        return self.fetch_json("inspect", key, exit_codes=(0, 1))
