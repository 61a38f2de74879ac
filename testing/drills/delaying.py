"""Proxies on loopback that hold every byte back for a while, as a long link does."""

import asyncio
import signal
import socket
from collections import deque
from dataclasses import dataclass
from functools import partial
from typing import cast

# The event loop rounds each of its waits up to a millisecond.
OVERSLEEPS_S = 0.0005


@dataclass
class Route:
    listener: socket.socket
    target: str
    one_way_s: float


def listen() -> socket.socket:
    return socket.create_server(("127.0.0.1", 0), backlog=512)


def address_of(listener: socket.socket) -> str:
    return f"127.0.0.1:{listener.getsockname()[1]}"


class End(asyncio.Protocol):
    """One of a connection's two sockets. The one that was accepted dials the other."""

    def __init__(self, route: Route, other: "End | None" = None) -> None:
        self.route, self.other = route, other
        self.loop = asyncio.get_running_loop()
        self.held: deque[bytes] = deque()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        # `asyncio` does this only for the sockets that it makes. Without it, Nagle's algorithm
        # would hold each message until the last one was acknowledged.
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.other is None:
            self.transport.pause_reading()
            self.dialling = self.loop.create_task(self.dial())

    async def dial(self) -> None:
        host, port = self.route.target.split(":")
        try:
            _, self.other = await self.loop.create_connection(
                lambda: End(self.route, self), host, int(port)
            )
            self.transport.resume_reading()
        except OSError:
            self.transport.close()

    def data_received(self, data: bytes) -> None:
        self.held.append(data)
        self.loop.call_later(self.route.one_way_s - OVERSLEEPS_S, self.deliver)

    def connection_lost(self, exc: Exception | None) -> None:
        self.data_received(b"")

    def deliver(self) -> None:
        data = self.held.popleft()
        if self.other is None or self.other.transport.is_closing():
            return
        if data:
            self.other.transport.write(data)
        else:
            self.other.transport.close()


def serve(routes: list[Route], dead_end: socket.socket) -> None:
    """Runs until the process is killed. Whoever calls `dead_end` is hung up on."""

    signal.signal(signal.SIGTERM, signal.SIG_DFL)

    async def run() -> None:
        loop = asyncio.get_running_loop()
        for route in routes:
            await loop.create_server(partial(End, route), sock=route.listener)
        await asyncio.start_server(lambda _, writer: writer.close(), sock=dead_end)
        await asyncio.Event().wait()

    asyncio.run(run())
