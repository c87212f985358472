"""Certificates, and a private network of two hosts with a packet capture, for tests of TLS."""

import contextlib
import ctypes
import os
import secrets
import signal
import socket
import subprocess
import threading

import pytest

from harness import EXECUTABLE, run_stripecache, wait_until

CLONE_NEWNET = 0x40000000
ETH_P_ALL = 3
SO_RCVBUFFORCE = 33
LOCAL_HOST, REMOTE_HOST = "10.0.0.1", "10.0.0.2"
libc = ctypes.CDLL(None, use_errno=True)


def create_certificate(name, authority=None, address="127.0.0.1", is_authority=False):
    """Creates NAME.crt and NAME.key in the working directory."""
    command = (
        "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256"
        f" -subj /CN={name} -out {name}.crt -keyout {name}.key"
    )
    if authority:
        command += f" -CA {authority}.crt -CAkey {authority}.key"
    if authority and not is_authority:
        command += f" -addext subjectAltName=IP:{address},DNS:{name}.example"
        command += " -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), check=True)


def open_network_namespace():
    return open("/proc/thread-self/ns/net")


@contextlib.contextmanager
def enter_network_namespace(namespace=None):
    """Moves the calling thread, and so its new sockets and processes. None creates a namespace."""
    with open_network_namespace() as previous:
        if namespace:
            assert libc.setns(namespace.fileno(), CLONE_NEWNET) == 0
        elif libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("requires network namespaces")
        try:
            yield
        finally:
            assert libc.setns(previous.fileno(), CLONE_NEWNET) == 0


def run_ip_commands(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextlib.contextmanager
def enter_private_network():
    """Makes the test LOCAL_HOST, and yields the namespace of REMOTE_HOST. A veth joins them."""
    with enter_network_namespace():
        remote_namespace = open_network_namespace()
    with remote_namespace, enter_network_namespace():
        path = f"/proc/{os.getpid()}/fd/{remote_namespace.fileno()}"
        run_ip_commands(f"link add veth type veth peer name veth netns {path}")
        for host in REMOTE_HOST, LOCAL_HOST:
            is_remote = host == REMOTE_HOST
            with enter_network_namespace(remote_namespace) if is_remote else contextlib.ExitStack():
                run_ip_commands(
                    f"address add {host}/24 dev veth", "link set veth up", "link set lo up"
                )
        yield remote_namespace


@contextlib.contextmanager
def capture_packets():
    """Yields a bytearray that has the veth's packets at the end of the block."""
    packets = bytearray()
    is_ending = threading.Event()

    def receive_packets():
        while True:
            try:
                packets.extend(capture.recv(2**17))
            except TimeoutError:
                if is_ending.is_set():
                    return

    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)) as capture:
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**27)
        capture.bind(("veth", ETH_P_ALL))
        capture.settimeout(0.01)
        thread = threading.Thread(target=receive_packets)
        thread.start()
        try:
            yield packets
        finally:
            is_ending.set()
            thread.join()


class RemoteCluster:
    """A controller on LOCAL_HOST and nodes on REMOTE_HOST, in the working directory."""

    address = f"{LOCAL_HOST}:7400"

    def __init__(self, start_daemon, remote_namespace, settings="", executable=EXECUTABLE):
        self.start_daemon = start_daemon
        self.remote_namespace = remote_namespace
        self.tokens = {name: secrets.token_hex(32) for name in ["admin", "node"]}
        for name, token in self.tokens.items():
            with open(name, "w") as file:
                file.write(token)
        self.token_file = os.path.abspath("admin")
        self.install_program(executable)
        self.write_settings(settings)
        self.start_controller()
        self.node_addresses = [f"{REMOTE_HOST}:{7401 + index}" for index in range(4)]
        self.nodes = [
            self.start_remote_daemon(
                "node",
                "--config=conf",
                f"--listen={address}",
                "--memory=200MB",
                f"--rack={address}",
            )
            for address in self.node_addresses
        ]
        self.run_command("init", "--nodes=4", "--parity=1", "--groups=4")
        self.wait_until_healthy()

    def install_program(self, executable):
        os.symlink(executable, "new-program")
        os.rename("new-program", "program")

    def write_settings(self, settings):
        with open("conf", "w") as file:
            file.write("node-secret-file = node\nadmin-token-file = admin\n")
            file.write(f"controllers = {self.address}\n{settings}\n")

    def start_controller(self):
        self.controller = self.start_daemon(
            "controller",
            "--config=conf",
            f"--listen={self.address}",
            executable=os.path.abspath("program"),
        )

    def start_remote_daemon(self, *arguments):
        with enter_network_namespace(self.remote_namespace):
            daemon = self.start_daemon(*arguments, executable=os.path.abspath("program"))
        wait_until(lambda: "is listening" in daemon.read_log(), "the daemon listens")
        return daemon

    def run_command(self, *arguments, token_file="admin", **options):
        options.setdefault("environment", {})["STRIPECACHE_ADDRESS"] = self.address
        return run_stripecache(*arguments, f"--token-file={token_file}", "--timeout=60s", **options)

    def wait_until_healthy(self):
        self.run_command("status", "--wait")

    def apply_settings(self, settings):
        """Restarts the controller, and reloads one node at a time."""
        self.write_settings(settings)
        self.controller.terminate()
        assert self.controller.wait() == 0
        self.start_controller()
        for node in self.nodes:
            count = node.read_log().count("previous process has moved")
            node.send_signal(signal.SIGHUP)
            wait_until(
                lambda: node.read_log().count("previous process has moved") > count,  # noqa: B023
                "the node has reloaded",
            )
        self.wait_until_healthy()
