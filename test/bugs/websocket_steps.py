"""Raw WebSocket connections to the database `shop`."""
import contextlib
import socket
import struct
import urllib.parse

from cluster import PASSWORD
from wire import encode_message, encode_string

READY_FOR_QUERY = b"Z\0\0\0\5I"


def encode_frame(payload):
    """Returns a binary frame of under 64 KiB. The masking key is zero, which leaves the payload unchanged."""
    length = bytes([0x80 | len(payload)]) if len(payload) < 126 else struct.pack("!BH", 0xFE, len(payload))
    return b"\x82" + length + bytes(4) + payload


def read_until(transport, suffix):
    received = b""
    while not received.endswith(suffix):
        if not (data := transport.recv(1 << 16)):
            raise ConnectionError(f"the server closed the connection after {received}")
        received += data


def open_websocket(cluster, logs_in=True):
    address = urllib.parse.urlsplit(cluster.info["admin_urls"][0])
    transport = socket.create_connection((address.hostname, address.port), 60)
    transport.sendall(f"GET /v2 HTTP/1.1\r\nHost: {address.netloc}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                      f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode())
    read_until(transport, b"\r\n\r\n")
    if logs_in:
        transport.sendall(encode_frame(encode_message(b"", struct.pack("!hh", 3, 0) + b"user\0shop\0\0") + encode_message(b"p", encode_string(PASSWORD))))
        read_until(transport, READY_FOR_QUERY)
    return transport


def repeat_frames(transport, frames):
    transport.settimeout(None)
    with contextlib.suppress(OSError):
        while True:
            transport.sendall(frames)
