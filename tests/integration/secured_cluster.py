"""Clusters of three nodes that require tokens."""

import contextlib
import json
import secrets

import wire_client as wire

from harness import run_stripecache, wait_until

ROLE_OPTIONS = {
    "read": "--read-token-file",
    "write": "--write-token-file",
    "admin": "--admin-token-file",
    "node": "--node-secret-file",
}
INIT = ["init", "--nodes=3", "--parity=1", "--groups=4"]
PAYROLL = bytes(range(256)) * 8192


class SecuredCluster:
    def __init__(self, directory, start_daemon, reserve_address, store_option=None):
        self.directory = directory
        self.start_daemon = start_daemon
        self.reserve_address = reserve_address
        self.tokens = {name: secrets.token_hex(16).encode() for name in [*ROLE_OPTIONS, "wrong"]}
        for name, token in self.tokens.items():
            self.write_tokens(name, token)
        self.token_options = [f"{flag}={directory / role}" for role, flag in ROLE_OPTIONS.items()]
        self.address = reserve_address()
        controller = start_daemon(
            "controller",
            f"--listen={self.address}",
            store_option or f"--state-file={directory / 'state'}",
            *self.token_options,
        )
        self.daemons = {self.address: controller}
        self.node_addresses = [self.start_node(*self.token_options) for _ in range(3)]
        wait_until(lambda: self.run_command("admin", *INIT).returncode == 0, "init succeeds")
        wait_until(lambda: self.set_value("write", b"old").returncode == 0, "a set succeeds")

    def write_tokens(self, name, *tokens):
        """Saves the file as a Windows editor would."""
        (self.directory / "partial").write_bytes(b"\xef\xbb\xbf" + b"\r\n\r\n".join([*tokens, b""]))
        (self.directory / "partial").replace(self.directory / name)

    def start_node(self, *options):
        address = self.reserve_address()
        self.daemons[address] = self.start_daemon(
            "node", f"--listen={address}", f"--controllers={self.address}", *options
        )
        return address

    def run_command(self, token_name, *arguments, **options):
        environment = {"STRIPECACHE_ADDRESS": self.address}
        if token_name:
            environment["STRIPECACHE_TOKEN_FILE"] = str(self.directory / token_name)
        return run_stripecache(
            *arguments, environment=environment, expected_exit_code=None, **options
        )

    def set_value(self, token_name, value):
        return self.run_command(token_name, "set", "key", input=value)

    def list_token_warnings(self):
        status = json.loads(self.run_command("admin", "status", "--json").stdout)
        return [warning for warning in status["warnings"] if "token file" in warning]

    def count_accepting_daemons(self, token):
        count = 0
        for address in self.daemons:
            with contextlib.suppress(wire.WireError):
                wire.call_server(address, wire.GET_MAP, token=token)
                count += 1
        return count


class TeamCluster(SecuredCluster):
    def run_admin(self, *arguments):
        result = self.run_command("admin", *arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout.decode()

    def create_token(self, name, *options):
        token = self.run_admin("token", "create", name, *options)
        (self.directory / name).write_text(token)
        return token.strip()

    def get_client_options(self, name):
        seeds = ",".join([self.address, *self.node_addresses])
        return {"address": seeds, "timeout": 120, "token_file": self.directory / name}

    def list_names(self):
        return [token["name"] for token in json.loads(self.run_admin("token", "list", "--json"))]

    def read_logs(self):
        return "".join(daemon.read_log() for daemon in self.daemons.values())

    def kill_daemon(self, address):
        self.daemons[address].kill()
        self.daemons[address].wait()

    def restart_daemon(self, address):
        self.daemons[address] = self.start_daemon(*self.daemons[address].args[1:])
        return self.daemons[address]
