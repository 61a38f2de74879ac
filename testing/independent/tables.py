"""Faults that need data on disk: blocks that are not cached, and replicas that have missed much.

On `small`, the ballast goes to the shards that the recorded clients use, and pushes their rows out
of memory. A fault that did not reach what it aims at is marked as `trouble`.
"""

import asyncio
import contextlib
import os
import re
from pathlib import Path

from ambushes import Ambushes
from faults import OUTAGE_S, OUTLAST_BOUND_S

TABLE_MIB = 300  # Each of two stores gets half. An archive may be half as large as its table.
MISSED_MIB = 240  # Peers keep 64 MiB in memory.
EVICT_EVERY_S = 0.05
ARCHIVED = re.compile(r"^ledgerline_archive_bytes\S* [1-9]", re.MULTILINE)


def evict(nodes):
    for node in nodes:
        for path in node.data_dir.glob("*/run-*"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def bytes_read(node):
    """From the device, since the node was last started by this check."""
    return int(Path(f"/proc/{node.child.pid}/io").read_text().split("read_bytes:")[1].split()[0])


class Tables(Ambushes):
    def episodes(self):
        return [self.cold_takeovers, self.catch_up_and_lead]

    async def cold_takeovers(self):
        """Every table leaves the page cache again and again, while leaders die and freeze."""

        async def keep_evicting():
            while True:
                await asyncio.to_thread(evict, self.cluster.all)
                await asyncio.sleep(EVICT_EVERY_S)

        evicting = asyncio.create_task(keep_evicting())
        for strike in (self.strike_store_and_decision_leaders, self.freeze_store_leaders):
            await self.workload.send_ballast(TABLE_MIB // 2)
            await strike()
        await asyncio.sleep(OUTLAST_BOUND_S)
        evicting.cancel()
        read = {node.name: bytes_read(node) for node in self.cluster.all if node.child}
        self.client.mark("read_cold", bytes=read)
        if not any(read.values()):
            self.client.mark("trouble", detail="nothing was cold: no node read from its disk")

    async def has_archive(self, node):
        token = self.cluster.metrics_token
        _, answer = await self.client.http(node.url, "GET", "/metrics", token=token)
        return bool(ARCHIVED.search(answer.get("text", "")))

    async def start_with_interruptions(self, nodes):
        for _ in range(3):
            await self.cluster.start(nodes)
            await asyncio.sleep(self.rng.uniform(0.1, 0.6))
            await self.cluster.kill(nodes)
        await self.cluster.start(nodes)

    async def catch_up_and_lead(self):
        """Preferred leaders miss more log than memory holds, are killed as they fetch it, and then
        lead. Next the same befalls them as they copy the table to an empty disk."""
        await self.workload.send_ballast(TABLE_MIB)
        shards = self.of_kind("shard")
        nodes, names = [self.members(group)[0] for group in shards], [g["name"] for g in shards]
        await self.cluster.kill(nodes)
        await self.workload.send_ballast(MISSED_MIB)
        await asyncio.sleep(OUTAGE_S)
        owed = [n for n, g in zip(nodes, shards) if await self.has_archive(self.members(g)[1])]
        await self.start_with_interruptions(nodes)
        await self.lead_for_a_while(names)
        counters = {node.name: await self.cluster.counters(node) for node in owed}
        fetched = [name for name, totals in counters.items() if not totals["snapshots_installed"]]
        self.client.mark("archives", owed=list(counters), fetched=fetched)
        if not fetched:
            self.client.mark("trouble", detail="no replica caught up from an archive")
        await self.cluster.kill(nodes)
        await self.on_disks(nodes, "wipe_disk")
        await self.start_with_interruptions(nodes)
        await self.lead_for_a_while(names)

    async def lead_for_a_while(self, shards):
        """Returns once the preferred replicas have served as leaders."""

        async def await_them():
            while any(group["leader"] != group["members"][0] for group in self.named(shards)):
                await asyncio.sleep(0.2)
                self.groups = await self.cluster.sound_groups()

        self.groups = await self.cluster.sound_groups()
        await self.cluster.patiently(await_them(), "a replica that has caught up does not lead")
        await asyncio.sleep(2 * OUTAGE_S)
