"""Stores a 64 MB file in a local cluster, kills three of its holders, and reads it back."""

import hashlib
import json
import shlex
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

FILE_SIZE_BYTES = 64_000_000
WAIT_TIMEOUT_SECONDS = 120
# A node keeps freed pages for reuse for about this long.
PAGE_RELEASE_SECONDS = 2


class Demo:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.environment: dict[str, str] = {}

    def run_command(self, *arguments: str) -> None:
        """Shows the command, its output and its duration."""
        print(f"$ stripecache {shlex.join(arguments)}", flush=True)
        start_time = time.monotonic()
        command = [str(self.executable), *arguments]
        subprocess.run(command, cwd=self.directory, env=self.environment, check=True)
        print(f"  ({(time.monotonic() - start_time) * 1000:.0f} ms)", flush=True)

    def query_json(self, *arguments: str) -> Any:
        command = [str(self.executable), *arguments, "--json"]
        return json.loads(subprocess.check_output(command, env=self.environment))

    def has_each_chunk_once(self) -> bool:
        status = self.query_json("status")
        return bool(sum(node["chunk_bytes"] for node in status["nodes"]) == status["coded_bytes"])

    def run_steps(self) -> None:
        description = json.loads((self.directory / "cluster" / "cluster.json").read_text())
        self.environment["STRIPECACHE_ADDRESS"] = description["address"]
        nodes = {node["id"]: node for node in description["nodes"]}

        print("\n2. Store a 64 MB file: the start of a tar archive of /usr/bin.")
        write_sample_file(self.directory / "original.tar")
        self.run_command("set", "demo/archive", "original.tar")
        stripe = self.query_json("inspect", "demo/archive")
        print(f"It has {stripe['k']} data and {stripe['m']} parity chunks, on different nodes.")

        print("\n3. Kill the holders of three data chunks.")
        holder_ids = {chunk["index"]: chunk["node_id"] for chunk in stripe["chunks"]}
        for chunk_index in range(3):
            index = str(nodes.pop(holder_ids[chunk_index])["index"])
            self.run_command("cluster", "fault", "kill", "--directory", "cluster", "--node", index)

        print("\n4. Read the file back.")
        self.run_command("get", "demo/archive", "--output", "copy.tar")
        digests = set()
        for name in ("original.tar", "copy.tar"):
            digest = hashlib.sha256((self.directory / name).read_bytes()).hexdigest()
            digests.add(digest)
            print(f"{digest}  {name}")
        if len(digests) != 1:
            sys.exit("The copy differs from the original.")
        print("The copy is identical to the original.")

        print("\n5. Wait until the cluster has rebuilt the lost chunks.", flush=True)
        wait_until(self.has_each_chunk_once, "the repair has finished")
        self.run_command("inspect", "demo/archive")

        print("\n6. Store the file under 15 more keys, and measure the memory.", flush=True)
        for key_index in range(15):
            command = [str(self.executable), "set", f"demo/{key_index}", "original.tar"]
            subprocess.run(command, cwd=self.directory, env=self.environment, check=True)
        wait_until(self.has_each_chunk_once, "spare copies are freed")
        self.run_command("status", "--wait")
        time.sleep(PAGE_RELEASE_SECONDS)
        logical_bytes = self.query_json("status")["logical_bytes"]
        memory_bytes = measure_memory([node["pid"] for node in nodes.values()])
        print(
            f"The node processes use {memory_bytes / 1e6:.0f} MB (sum of Pss) for"
            f" {logical_bytes / 1e6:.0f} MB of values: {memory_bytes / logical_bytes:.2f}x,"
            " where three copies use 3x."
        )


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"Timeout of {WAIT_TIMEOUT_SECONDS} s waiting until {description}.")
        time.sleep(0.2)


def write_sample_file(path: Path) -> None:
    with path.open("wb") as file:
        with tarfile.open(fileobj=file, mode="w", dereference=True) as archive:
            for program in sorted(Path("/usr/bin").iterdir()):
                is_readable = program.is_file() and program.stat().st_mode & 0o004
                if is_readable and file.tell() < FILE_SIZE_BYTES:
                    archive.add(program)
        file.truncate(FILE_SIZE_BYTES)


def measure_memory(pids: list[int]) -> int:
    """Returns the sum of the proportional set sizes of the processes, in bytes."""
    fields = [Path(f"/proc/{pid}/smaps_rollup").read_text().split() for pid in pids]
    return sum(int(words[words.index("Pss:") + 1]) * 1024 for words in fields)


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="stripecache-demo-") as directory:
        demo = Demo(Path(sys.argv[1]).resolve(), Path(directory))
        print("\n1. Start a cluster of 20 node processes.")
        demo.run_command("cluster", "up", "--directory", "cluster", "--nodes", "20")
        try:
            demo.run_steps()
            print("\n7. Stop the cluster.")
        finally:
            demo.run_command("cluster", "down", "--directory", "cluster")


if __name__ == "__main__":
    main()
