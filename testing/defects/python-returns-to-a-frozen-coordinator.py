#!/usr/bin/env python3
"""Once the Python client has left a frozen coordinator, its sales go on at the usual speed.

Any call that ends without an answer now moves the client to the next URL, also one that the application cancels, as a
web server does when a visitor leaves. So the client walks from sound coordinators back to the frozen one, again and
again. Each time, every sale waits a second, or ends as unknown if its timeout is no longer than that.

One coordinator of three is frozen, and a read is cancelled after every third sale. The control cancels none.
"""

import asyncio
import contextlib
import signal
import time

import python_client
from cluster import Cluster, require, run

ledgerline = python_client.load()
seats = ledgerline.Kv("seats")
SALES = 120


async def slow_sales(client, cancels):
    slow = 0
    for number in range(SALES):
        began = time.monotonic()
        await client.commit(seats.add("gala", "sold", 1))
        slow += time.monotonic() - began > 0.95
        if cancels and number % 3 == 0:
            read = asyncio.ensure_future(client.read(seats.get("gala", "sold")))
            await asyncio.sleep(0)
            await asyncio.sleep(0)
            read.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await read
    return slow


async def compare(cluster):
    async with ledgerline.AsyncClient(python_client.urls(cluster)) as client:
        await slow_sales(client, cancels=False)
        return [await slow_sales(client, cancels) for cancels in (False, True)]


def check():
    with Cluster() as cluster:
        cluster.replicas(None)[-1].signal(signal.SIGSTOP)
        control, slow = asyncio.run(compare(cluster))
    require(control <= 5, f"{control} sales were slow in the control")
    return slow <= 10, f"{slow} of {SALES} sales waited a second beside cancelled reads, and {control} without them"


run(check, limit_s=120)
