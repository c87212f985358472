"""A running gateway, and the clients with which tests reach it."""

import os
import re
import signal
import socket
import subprocess
from pathlib import Path

MIB = 2**20


class Gateway:
    def __init__(self, address, process):
        self.address = address
        self.process = process
        self.host, self.port = address.split(":")

    def create_client(self, **options):
        import redis  # Only the tests of the gateway require it.

        return redis.Redis(self.host, int(self.port), socket_timeout=120, retry=None, **options)

    def open_socket(self):
        return socket.create_connection((self.host, self.port), timeout=120)

    def open_remote_socket(self):
        """Like a socket on another host, one bound to a device is hidden from the gateway."""
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        connection.settimeout(120)
        connection.connect((self.host, int(self.port)))
        return connection

    def pause_process(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def exchange_bytes(self, request):
        """Sends `request` on a new connection, ends the input, and returns the reply lines."""
        with self.open_socket() as connection, connection.makefile("rb") as replies:
            connection.sendall(request.encode())
            connection.shutdown(socket.SHUT_WR)
            return replies.read().decode().splitlines()

    def read_peak_memory(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024

    def run_tool(self, name, *arguments, **options):
        command = [name, "-h", self.host, "-p", self.port, *arguments]
        return subprocess.check_output(command, stderr=subprocess.STDOUT, timeout=300, **options)


def get_reply_codes(lines):
    return [line.split()[0] for line in lines]


def encode_command(*arguments):
    parts = [b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(parts)
