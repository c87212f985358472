"""A minimal client of docs/internals/wire-protocol.md that shares no code with the product."""

import collections
import ctypes
import functools
import hmac
import io
import ipaddress
import os
import socket
import struct

HELLO, WELCOME, PROOF, ERROR, MESSAGE, DATA, CANCEL, ACKNOWLEDGE = range(1, 9)
GET_MAP, READ, RESERVE, UPLOAD, COMMIT = 16, 17, 20, 21, 22
BLOCK_BYTES = 65536

Member = collections.namedtuple("Member", "incarnation address")
Group = collections.namedtuple("Group", "index epoch generation members")


class WireError(Exception):
    def __init__(self, body):
        reader = Reader(body)
        (self.code,) = reader.read_fields("B")
        super().__init__(reader.read_string().decode())


class Reader(io.BytesIO):
    def read_fields(self, layout):
        return struct.unpack("<" + layout, self.read(struct.calcsize("<" + layout)))

    def read_string(self):
        return self.read(*self.read_fields("I"))

    def read_list(self, read_element):
        return [read_element() for _ in range(*self.read_fields("I"))]

    def read_optional(self, read_value):
        return read_value() if self.read_fields("?")[0] else None

    def read_varint(self):
        (byte,) = self.read_fields("B")
        return byte if byte < 128 else byte - 128 + 128 * self.read_varint()

    def read_member(self):
        incarnation, ip, port = self.read_fields("Q16sH")
        return Member(incarnation, f"{ipaddress.IPv6Address(ip).ipv4_mapped}:{port}")


def encode_string(text):
    return struct.pack("<I", len(text)) + text


def encode_list(elements):
    return struct.pack("<I", len(elements)) + b"".join(elements)


def encode_frame(kind, body=b"", call_id=0, message_type=0):
    return struct.pack("<BBHIQ", kind, 0, message_type, len(body), call_id) + body


def encode_peer():
    return struct.pack("<4sHQQ16s", b"STPC", 1, 0, 0, os.urandom(16))


class Connection(socket.socket):
    def __init__(self, address):
        super().__init__()
        host, port = address.rsplit(":", 1)
        self.settimeout(120)
        self.connect((host, int(port)))
        self.call_id = 0

    def read_bytes(self, size):
        output = b""
        while len(output) < size:
            piece = self.recv(size - len(output))
            assert piece, "the server closed the connection without an Error frame"
            output += piece
        return output

    def read_frame(self, expected_kind):
        """Returns the message type and the body."""
        kind = CANCEL
        while kind in (CANCEL, ACKNOWLEDGE):
            kind, _, message_type, size, _ = struct.unpack("<BBHIQ", self.read_bytes(16))
            body = self.read_bytes(size)
        if kind == ERROR:
            raise WireError(body)
        assert kind == expected_kind
        return message_type, body

    def run_handshake(self, token=None):
        client = encode_peer()
        token_ids = [hmac.digest(token, b"stripecache token" + client, "sha256")] if token else []
        self.sendall(encode_frame(HELLO, client + encode_list(token_ids)))
        server, proof = Reader(self.read_frame(WELCOME)[1]).read_fields("38s32s")
        if token:
            assert proof == hmac.digest(token, b"stripecache server" + client + server, "sha256")
            own_proof = hmac.digest(token, b"stripecache client" + client + server, "sha256")
            self.sendall(encode_frame(PROOF, own_proof))

    def send_request(self, message_type, body=b"", payload=b""):
        """Returns a Reader of the reply's body, and its payload."""
        self.call_id += 1
        request = struct.pack("<Q", len(payload)) + body
        self.sendall(encode_frame(MESSAGE, request, self.call_id, message_type))
        if payload:
            self.sendall(encode_frame(DATA, payload, self.call_id))
        is_error, reply = self.read_frame(MESSAGE)
        if is_error:
            raise WireError(reply[8:])
        reply_payload = b""
        while len(reply_payload) < int.from_bytes(reply[:8], "little"):
            reply_payload += self.read_frame(DATA)[1]
        return Reader(reply[8:]), reply_payload


def call_server(address, *request, token=None):
    with Connection(address) as connection:
        connection.run_handshake(token)
        return connection.send_request(*request)


def fetch_map(address):
    """Returns the cluster id, m and the groups of a cluster that is not being reconfigured."""
    reader = Reader(call_server(address, GET_MAP)[0].read_string())
    cluster_id, group_count, m, _ = reader.read_fields("QIBI")
    reader.read_list(lambda: reader.read(18))
    reader.read_list(
        lambda: (reader.read_string(), reader.read_member(), reader.read_string(), reader.read(9))
    )
    members = reader.read_list(reader.read_member)
    epochs = reader.read_list(lambda: reader.read(20))
    entries = Reader(reader.read_string())
    groups = []
    for _ in range(group_count):
        index, epoch = entries.read_varint(), epochs[entries.read_varint()]
        generation, has_next, source_count, slot_count, _ = entries.read_fields("I?BBB")
        assert not has_next
        assert source_count == 0
        slots = [(entries.read_varint(), entries.read_varint()) for _ in range(slot_count)]
        groups.append(Group(index, epoch, generation, [members[member] for member, _ in slots]))
    return cluster_id, m, groups


class KeyHash(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))


def locate_key(key, groups):
    """Returns the key's group, with the members in the order of its permutation."""
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
    compute_hash.restype = KeyHash
    key_hash = compute_hash(key, ctypes.c_size_t(len(key)))
    group = groups[key_hash.low % len(groups)]
    slots, high = list(group.members), key_hash.high
    for count in range(len(slots), 1, -1):
        high, index = divmod(high, count)
        slots[count - 1], slots[index] = slots[index], slots[count - 1]
    return group._replace(members=slots)


@functools.cache
def compute_crc_table_entry(value):
    for _ in range(8):
        value = value >> 1 ^ (0xC96C5795D7870F42 if value & 1 else 0)
    return value


def compute_crc(data):
    """Returns the CRC-64/XZ as an encoded u64."""
    crc = mask = 2**64 - 1
    for byte in data:
        crc = crc >> 8 ^ compute_crc_table_entry((crc ^ byte) & 255)
    return struct.pack("<Q", crc ^ mask)


def compute_block_checksums(stripe_id, index, chunk):
    return [
        compute_crc(struct.pack("<QQQ", stripe_id, index, offset) + chunk[offset:][:BLOCK_BYTES])
        for offset in range(0, len(chunk), BLOCK_BYTES)
    ]


def multiply_in_field(left, right):
    product = 0
    for bit in range(8):
        product ^= left if right >> bit & 1 else 0
        left = left << 1 ^ (0x11D if left & 128 else 0)
    return product


def encode_stripe(value, k, m):
    chunk_size = -(-len(value) // (64 * k)) * 64
    chunks = [value[j * chunk_size :][:chunk_size].ljust(chunk_size, b"\0") for j in range(k)]
    for i in range(k, k + m):
        parity = 0
        for j in range(k):
            products = bytes(multiply_in_field(byte, i ^ j) for byte in range(256))
            quotients = chunks[j].translate(bytes.maketrans(products, bytes(range(256))))
            parity ^= int.from_bytes(quotients, "little")
        chunks.append(parity.to_bytes(chunk_size, "little"))
    return chunks


class KeyGroup:
    """Sends requests that start with a Header and a key."""

    def __init__(self, cluster, key):
        self.cluster_id, self.m, groups = fetch_map(cluster.address.split(",")[0])
        self.key = key
        self.group = locate_key(key, groups)

    def call_member(self, position, message_type, body, payload=b""):
        member = self.group.members[position]
        header = struct.pack("<QQI", self.cluster_id, member.incarnation, self.group.index)
        request = header + self.group.epoch + encode_string(self.key) + body
        return call_server(member.address, message_type, request, payload)
