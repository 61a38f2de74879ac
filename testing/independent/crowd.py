"""Overload: 42,000 buyers within three seconds, for one block and through one decision group.

They run in processes of their own, so that the usual clients are not held up, and leave their
outcomes to be resolved at the end.
"""

import asyncio
import io
import multiprocessing
import random

from client import Client, id_in
from workload import BUYERS, doc, kv, transfer

PROCESSES, BUYERS_EACH, SEATS = 7, 6000, 500
ARRIVE_WITHIN_S = 3


async def rush(client, urls, block, groups, pipe):
    async def connect(first):
        for number in range(first, BUYERS_EACH, 50):
            # A connection is kept only once it has carried an authenticated request.
            await clients[number].http(urls[number % len(urls)], "GET", "/v1/node", wait_s=5)

    async def buy(number):
        await asyncio.sleep(ARRIVE_WITHIN_S * number / BUYERS_EACH)
        url = urls[number % len(urls)]
        txn_id, buyer = id_in([0], groups), random.choice(BUYERS)
        order, seat = txn_id[-17:], f"{random.randrange(SEATS):03}"
        ops = [kv("add", "counters", "crowd", delta=1), transfer(buyer, "bank", 1, order)]
        if number % 4:
            ops.insert(0, kv("put", block, seat, "absent", value=order))
            ops.append(doc("put", buyer, order, "absent", body={"seats": [seat]}))
        request = {"id": txn_id, "timeout_ms": 4000, "ops": ops}
        call = await clients[number].commit(url, request, pursued=False)
        if call["status"] == 503:
            await asyncio.sleep(random.random() * 2)
            await clients[number].commit(url, request)

    clients = [client.sibling() for _ in range(BUYERS_EACH)]
    await asyncio.gather(*map(connect, range(50)))
    pipe.send("ready")
    pipe.recv()
    await asyncio.gather(*map(buy, range(BUYERS_EACH)))
    for each in clients:
        each.hang_up()


def run_part(number, ca_file, token, urls, block, groups, pipe):
    # An address of its own, so that its many ports are not those of a node that is restarting.
    client = Client(io.StringIO(), ca_file, token, source=(f"127.0.0.{number + 2}", 0))
    asyncio.run(rush(client, urls, block, groups, pipe))
    pipe.send(client.record.getvalue())


class Crowd:
    def __init__(self, cluster, block, groups):
        context, self.pipes = multiprocessing.get_context("spawn"), []
        for number in range(PROCESSES):
            pipe, far_pipe = context.Pipe()
            arguments = number, cluster.ca_file, cluster.token, cluster.unharmed_urls()
            arguments += block, groups, far_pipe
            context.Process(target=run_part, args=arguments, daemon=True).start()
            self.pipes.append(pipe)

    async def hear(self):
        """The first time, waits until all are connected. The second time, gives their records."""
        return [await asyncio.to_thread(pipe.recv) for pipe in self.pipes]

    def release(self):
        for pipe in self.pipes:
            pipe.send("go")
