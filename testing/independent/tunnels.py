"""Speaks TLS for the clients, in processes of its own.

A call that times out costs a new handshake. In the clients' one process, the handshakes after an
outage made every call late, and so caused the next ones. The nodes see no difference: each of a
client's connections is still one TLS connection, which is dialled and dropped with it.
"""

import asyncio
import itertools
import multiprocessing
import os
import socket
import ssl

PROCESSES = 8


class End(asyncio.Protocol):
    """Passes what it receives to the other end, and closes it when it is closed itself."""

    def __init__(self, other=None):
        self.other, self.transport = other, None

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.other.write(data)

    def connection_lost(self, _error):
        self.other.close()


class ClientEnd(End):
    """Its first line names the node. What follows is held back until the handshake is done."""

    def __init__(self, tls):
        super().__init__()
        self.tls, self.held, self.dialling = tls, b"", None

    def data_received(self, data):
        if self.other:
            return super().data_received(data)
        self.held += data
        if not self.dialling and b"\n" in self.held:
            address, self.held = self.held.split(b"\n", 1)
            self.dialling = asyncio.create_task(self.dial(*address.decode().split(":")))

    async def dial(self, host, port):
        try:
            self.other, _ = await asyncio.get_running_loop().create_connection(
                lambda: End(self.transport), host, int(port), ssl=self.tls
            )
            self.other.write(self.held)
        except OSError:
            self.transport.abort()

    def connection_lost(self, _error):
        if self.other:
            self.other.abort()
        elif self.dialling:
            self.dialling.cancel()


def serve(listener, ca_file):
    tls, loop = ssl.create_default_context(cafile=ca_file), asyncio.new_event_loop()
    server = loop.create_unix_server(lambda: ClientEnd(tls), sock=listener, backlog=4096)
    loop.run_until_complete(server)
    loop.run_forever()


class Tunnels:
    def __init__(self, ca_file):
        context = multiprocessing.get_context("spawn")
        paths = [f"\0ledgerline-independent-{os.getpid()}-{n}" for n in range(PROCESSES)]
        for path in paths:
            with socket.socket(socket.AF_UNIX) as listener:
                listener.bind(path)
                listener.listen(4096)
                context.Process(target=serve, args=(listener, ca_file), daemon=True).start()
        self.paths = itertools.cycle(paths)

    async def open_connection(self, address):
        reader, writer = await asyncio.open_unix_connection(next(self.paths))
        writer.write(f"{address}\n".encode())
        return reader, writer
