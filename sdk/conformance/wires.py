"""A relay of bytes in front of each coordinator, which can lose, slow or alter answers."""

import socket
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from urllib.parse import urlsplit


class Wires:
    def __init__(self, urls: Sequence[str], host: str = "127.0.0.1", port: int = 0) -> None:
        self.urls: list[str] = []
        self.heard = bytearray()
        self.alter_requests: Callable[[bytes], bytes] = bytes
        self.alter_answers: Callable[[bytes], bytes] = bytes
        self._listeners: list[socket.socket] = []
        self._sockets: list[socket.socket] = []
        # Where each relay's new connections go.
        self.targets = list(urls)
        for index, url in enumerate(map(urlsplit, urls)):
            self._listeners.append(listener := socket.create_server((host, port)))
            self.urls.append(f"{url.scheme}://{host}:{listener.getsockname()[1]}")
            _spawn(self._accept, listener, index)

    def lose_answers(self) -> None:
        self.alter_answers = lambda _: b""

    def narrow(self, bytes_per_second: int) -> None:
        def pass_slowly(data: bytes) -> bytes:
            time.sleep(len(data) / bytes_per_second)
            return data

        self.alter_answers = pass_slowly

    def mend(self) -> None:
        """Breaks every connection, and lets new ones work."""
        broken, self._sockets = self._sockets, []
        _shut(*broken)
        self.alter_answers = bytes

    def close(self) -> None:
        """From now on connections are refused."""
        _shut(*self._listeners, *self._sockets)

    def _accept(self, listener: socket.socket, index: int) -> None:
        with suppress(OSError), listener:
            while True:
                client, url = listener.accept()[0], urlsplit(self.targets[index])
                server = socket.create_connection((url.hostname, url.port or 0))
                self._sockets += [client, server]
                _spawn(_pump, client, server, self._hear)
                _spawn(_pump, server, client, lambda data: self.alter_answers(data))

    def _hear(self, data: bytes) -> bytes:
        self.heard += data
        return self.alter_requests(data)


def _pump(source: socket.socket, sink: socket.socket, alter: Callable[[bytes], bytes]) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            sink.sendall(alter(data))
    _shut(source, sink)


def _shut(*sockets: socket.socket) -> None:
    for each in sockets:
        with suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def _spawn(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()
