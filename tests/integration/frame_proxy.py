"""A TCP proxy that can delay the requests of the wire protocol."""

import contextlib
import socket
import socketserver
import struct
import threading

from wire_client import MESSAGE

FRAME_HEADER = struct.Struct("<BBHIQ")


def parse_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def forward_replies(server, client):
    with contextlib.suppress(OSError):
        while data := server.recv(65536):
            client.sendall(data)
    with contextlib.suppress(OSError):
        client.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_frame_proxy(listen_address, server_address, on_request):
    """Forwards each request once `on_request(message_type, body)` has returned."""

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self):
            with (
                contextlib.suppress(OSError),
                socket.create_connection(parse_address(server_address)) as server,
            ):
                server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_replies, args=(server, self.request)).start()
                while len(header := self.rfile.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
                    kind, _, message_type, size, _ = FRAME_HEADER.unpack(header)
                    body = self.rfile.read(size)
                    if kind == MESSAGE:
                        on_request(message_type, body)
                    server.sendall(header + body)
                server.shutdown(socket.SHUT_RDWR)

    class Proxy(socketserver.ThreadingTCPServer):
        allow_reuse_address = True
        daemon_threads = True
        request_queue_size = 128

    with Proxy(parse_address(listen_address), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield
        finally:
            proxy.shutdown()
