"""Outages that outlast the buyers' patience, with the load kept on. Run them with `--bench`.

`ids_drawn`: the outcomes of commits whose ids a coordinator made, from two seconds after a decision
group had lost its majority.
"""

import asyncio
import time

from ambushes import Ambushes, both_ways
from faults import OUTLAST_BOUND_S
from workload import kv

LONG_OUTAGE_S = 10
IDS_AVOID_AFTER_S = 2


class Outages(Ambushes):
    def episodes(self):
        episodes = [
            self.kill_shard_majorities,
            self.pause_shard_majorities,
            self.kill_catalog_majority,
            self.power_cut,
            self.power_cut_and_vouch,
            self.pause_then_lose_disks,
        ]
        if self.cluster.links:
            episodes.append(self.cut_stores_from_coordinators)
        if self.apart_from_the_catalog():
            episodes.append(self.kill_decision_majority)
        return episodes

    def majority(self, group):
        """The leader, and as few others as will do."""
        names = sorted(group["members"], key=lambda name: name != group["leader"])
        return [self.cluster.nodes[name] for name in names[: len(names) // 2 + 1]]

    def shard_majorities(self):
        """In one shard of each store."""
        stores = {group["name"].split("-")[0]: group for group in self.of_kind("shard")}
        return [node for group in self.some(stores.values()) for node in self.majority(group)]

    async def kill_for_long(self, nodes, meanwhile=None):
        async with self.outage():
            await self.cluster.kill(nodes)
            await asyncio.gather(asyncio.sleep(LONG_OUTAGE_S), meanwhile or asyncio.sleep(0))
            await self.cluster.start(nodes)
        await asyncio.sleep(OUTLAST_BOUND_S)  # A jam would show again in a second bound.

    async def kill_shard_majorities(self):
        await self.kill_for_long(self.shard_majorities())

    async def pause_shard_majorities(self):
        async with self.outage():
            with self.pausing(self.shard_majorities()):
                await asyncio.sleep(LONG_OUTAGE_S)

    async def kill_catalog_majority(self):
        await self.kill_for_long(self.majority(*self.of_kind("catalog")))

    async def kill_decision_majority(self):
        group = self.rng.choice(list(self.apart_from_the_catalog().values()))
        await self.kill_for_long(self.majority(group), self.draw_ids())

    async def draw_ids(self):
        await asyncio.sleep(IDS_AVOID_AFTER_S)
        request = {"timeout_ms": 1000, "ops": [kv("check", "void", "x", "absent")]}
        urls, end, replies = self.cluster.unharmed_urls(), time.monotonic() + 6, []
        while time.monotonic() < end:
            sends = (self.client.http(u, "POST", "/v1/transactions", request, 1.4) for u in urls)
            replies += await asyncio.gather(*sends)
            await asyncio.sleep(0.2)
        (lost,) = (
            number
            for number, group in enumerate(self.of_kind("decision"))
            if sum(node.killed for node in self.members(group)) > len(group["members"]) // 2
        )
        ids = [answer["id"] for _, answer in replies if "id" in answer]
        self.client.mark("ids_drawn", ids=ids, lost=lost, groups=len(self.of_kind("decision")))

    async def power_cut(self):
        async with self.outage():
            await self.cluster.kill(self.cluster.all)
            self.cluster.forget_witnesses()
            await asyncio.sleep(LONG_OUTAGE_S / 2)
            await self.cluster.start(self.cluster.all)

    async def power_cut_and_vouch(self):
        """A member of each group does not come back, until one command has restarted the rest."""
        absent = self.one_of_each_group()
        async with self.outage():
            await self.cluster.kill(self.cluster.all)
            self.cluster.forget_witnesses()
            await self.cluster.start([node for node in self.cluster.all if node not in absent])
            await asyncio.sleep(2)
            result = await self.cluster.command("vouch", "--rebooted", "--yes")
            if result.returncode:
                self.client.mark("trouble", detail=f"vouch --rebooted: {result.stderr}")
        await self.cluster.start(absent)

    async def pause_then_lose_disks(self):
        """Leaders sleep through much log, and then come back on old disks or with no log files."""
        nodes = self.one_of_each_group()
        await self.save_disks(nodes)
        with self.pausing(nodes):
            await asyncio.sleep(LONG_OUTAGE_S)
        await asyncio.sleep(1)
        await self.cluster.kill(nodes)
        await self.on_disks(nodes[::2], "restore_disk")
        await self.on_disks(nodes[1::2], "delete_logs")
        await self.cluster.start(nodes)
        await asyncio.sleep(OUTLAST_BOUND_S)

    async def cut_stores_from_coordinators(self):
        """Every node stays ready and every group led, so `bench` cannot see this fault, and its
        audit would blame the locks that last through it. Make it in a run without `--bench`."""
        stores = self.members(*self.some(self.of_kind("shard")))
        async with self.outage():
            await self.cluster.links.cut(both_ways(stores, self.cluster.coordinators))
            await asyncio.sleep(LONG_OUTAGE_S)
            await self.cluster.heal_links()
