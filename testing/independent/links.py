"""A proxy on every link between two nodes, in a process of its own, so that links can be cut."""

import asyncio
import multiprocessing
from functools import partial


class End(asyncio.Protocol):
    """One socket of a proxied connection. What it receives flows along `direction`."""

    def __init__(self, proxy, direction, other=None, target=None):
        self.proxy, self.direction, self.other, self.target = proxy, direction, other, target
        self.transport = self.dialling = None

    def connection_made(self, transport):
        self.transport = transport
        self.proxy.ends.add(self)
        if self.target:
            self.dialling = asyncio.create_task(self.dial())
        self.obey()

    async def dial(self):
        far_end = partial(End, self.proxy, self.direction[::-1], other=self)
        try:
            _, self.other = await asyncio.get_running_loop().create_connection(
                far_end, *self.target
            )
        except OSError:
            self.transport.abort()
            return
        if self.transport.is_closing():
            self.other.transport.abort()
        self.obey()

    def obey(self):
        is_cut = self.direction in self.proxy.cut
        if is_cut and self.proxy.reset:
            self.transport.abort()
        elif is_cut or not self.other:
            self.transport.pause_reading()
        else:
            self.transport.resume_reading()

    def data_received(self, data):
        if self.other and not self.other.transport.is_closing():
            self.other.transport.write(data)
        else:
            self.transport.abort()

    def connection_lost(self, _error):
        self.proxy.ends.discard(self)
        if self.other:
            self.other.transport.close()


class Proxy:
    def __init__(self):
        self.ends, self.cut, self.reset = set(), set(), False

    async def serve(self, peers, pipe):
        loop, ports = asyncio.get_running_loop(), {}
        for link in ((a, b) for a in peers for b in peers if a != b):
            near_end = partial(End, self, link, target=peers[link[1]])
            server = await loop.create_server(near_end, "127.0.0.1", 0)
            ports[link] = server.sockets[0].getsockname()[1]
        pipe.send(ports)
        while True:
            self.cut, self.reset = await asyncio.to_thread(pipe.recv)
            for end in list(self.ends):
                end.obey()
            pipe.send("done")


def run_proxy(peers, pipe):
    asyncio.run(Proxy().serve(peers, pipe))


class Links:
    """`peers` maps names to (host, port). `ports[a, b]` is where node a is to dial node b."""

    def __init__(self, peers):
        context = multiprocessing.get_context("spawn")
        self.pipe, far_pipe = context.Pipe()
        self.process = context.Process(target=run_proxy, args=(peers, far_pipe), daemon=True)
        self.process.start()
        self.ports = self.pipe.recv()

    async def cut(self, directions, reset=False):
        """Replaces the set of cut (from, to) pairs. A cut holds bytes back, unless `reset`."""
        self.pipe.send((set(directions), reset))
        await asyncio.to_thread(self.pipe.recv)

    def close(self):
        self.process.kill()
