#!/usr/bin/python3
"""Measures the most that plain TCP delivers to this machine from several others.

`tcp_probe.py serve PORT` sends zeros to each connection. `tcp_probe.py read SECONDS HOST:PORT...`
reads from all at once, and prints the bytes per second.
"""

import contextlib
import socket
import socketserver
import sys
import time
from concurrent.futures import ThreadPoolExecutor

BLOCK_BYTES = 1 << 20


class ZeroSender(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        block = bytes(BLOCK_BYTES)
        with contextlib.suppress(ConnectionError):
            while True:
                self.request.sendall(block)


class Server(socketserver.ThreadingTCPServer):
    # With the default of 5, some of many simultaneous connections are never accepted.
    request_queue_size = socket.SOMAXCONN


def count_received_bytes(address: str, end_time: float) -> int:
    host, port = address.rsplit(":", 1)
    buffer = bytearray(BLOCK_BYTES)
    byte_count = 0
    with socket.create_connection((host, int(port)), timeout=10) as connection:
        while time.monotonic() < end_time:
            byte_count += connection.recv_into(buffer)
    return byte_count


def main() -> None:
    command, argument, *addresses = sys.argv[1:]
    if command == "serve":
        Server(("", int(argument)), ZeroSender).serve_forever()
    start_time = time.monotonic()
    end_times = [start_time + float(argument)] * len(addresses)
    with ThreadPoolExecutor(len(addresses)) as executor:
        byte_count = sum(executor.map(count_received_bytes, addresses, end_times))
    print(round(byte_count / (time.monotonic() - start_time)))


if __name__ == "__main__":
    main()
