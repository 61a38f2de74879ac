"""Whom clients trust, and what is said when a certificate is not good."""

import asyncio
import subprocess

import pytest

from harness import seats
from ledgerline import AsyncClient, Client, Unavailable

SALE = seats.put("A", "1", "ann")


def credentials(cluster):
    keys = cluster.directory / "keys"
    return {"token": (keys / "root.token").read_text(), "ca_file": keys / "ca.crt", "timeout": 2}


def test_a_store_node_does_not_pass_for_a_coordinator_on_its_host(secure_cluster):
    url = secure_cluster.nodes["orders-0a"]["http"]

    def sell():
        with Client(url, **credentials(secure_cluster)) as client:
            client.commit(SALE)

    async def sell_async():
        async with AsyncClient(url, **credentials(secure_cluster)) as client:
            await client.commit(SALE)

    for attempt in (sell, lambda: asyncio.run(sell_async())):
        with pytest.raises(Unavailable, match="orders-0a, which is not a coordinator"):
            attempt()
