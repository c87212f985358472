"""A memcached client for large values, with the least work that Python allows.

A value is received by one system call without the GIL, into a reused buffer of huge pages.
"""

import mmap
import socket
import zlib
from collections.abc import Iterator
from contextlib import contextmanager

MAX_HEADER_BYTES = 512
GET_TRAILER = b"\r\nEND\r\n"


def receive_line(connection: socket.socket) -> bytes:
    """Consumes no byte after the line."""
    line = b""
    while not line.endswith(b"\n"):
        available = connection.recv(MAX_HEADER_BYTES, socket.MSG_PEEK)
        if not available:
            raise ConnectionError("memcached closed the connection")
        line += connection.recv(available.find(b"\n") + 1 or len(available))
    return line


class Session:
    """The connections and the buffer for one call at a time."""

    def __init__(self, addresses: list[str], max_size_bytes: int) -> None:
        self.connections = []
        for address in addresses:
            host, port = address.split(":")
            connection = socket.create_connection((host, int(port)))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.connections.append(connection)
        mapping = mmap.mmap(-1, max_size_bytes + len(GET_TRAILER), mmap.MAP_PRIVATE)
        mapping.madvise(mmap.MADV_HUGEPAGE)
        self.buffer = memoryview(mapping)

    def get_connection(self, key: str) -> socket.socket:
        return self.connections[zlib.crc32(key.encode()) % len(self.connections)]


class MemcachedClient:
    """Thread-safe for up to `thread_count` threads. The last used session is reused first."""

    def __init__(self, addresses: list[str], thread_count: int, max_size_bytes: int) -> None:
        self.sessions = [Session(addresses, max_size_bytes) for _ in range(thread_count)]

    @contextmanager
    def acquire_session(self) -> Iterator[Session]:
        session = self.sessions.pop()
        try:
            yield session
        finally:
            self.sessions.append(session)

    @contextmanager
    def get_value(self, key: str) -> Iterator[memoryview | None]:
        """The value is valid within the `with` block."""
        with self.acquire_session() as session:
            connection = session.get_connection(key)
            connection.sendall(f"get {key}\r\n".encode())
            header = receive_line(connection)
            if header == b"END\r\n":
                yield None
                return
            size = int(header.split()[3])
            count = connection.recv_into(
                session.buffer, size + len(GET_TRAILER), socket.MSG_WAITALL
            )
            if session.buffer[size:count] != GET_TRAILER:
                raise ConnectionError(f"memcached sent {count} bytes of a value of {size}")
            yield session.buffer[:size]

    def set_value(self, key: str, value: memoryview) -> None:
        with self.acquire_session() as session:
            connection = session.get_connection(key)
            connection.sendall(f"set {key} 0 0 {len(value)}\r\n".encode(), socket.MSG_MORE)
            connection.sendall(value, socket.MSG_MORE)
            connection.sendall(b"\r\n")
            if (reply := receive_line(connection)) != b"STORED\r\n":
                raise ConnectionError(f"memcached answered a set with {reply!r}")
