"""Faults of the machines under the nodes: their disks, their power and their clocks.

`disks_failed`: `running` names the nodes that had not exited, long after their disk had failed.
"""

import asyncio
import contextlib
import re
import time
from datetime import datetime
from pathlib import Path

from ambushes import Ambushes
from cluster import Stuck
from faults import OUTAGE_S, OUTLAST_BOUND_S
from volume import Volume

BALLAST_MIB = 40
WRONG_BY_S = 55 * 60  # A clock must be right to within an hour or so.
DISK_SHORT = re.compile(r"^ledgerline_disk_short\S* (\d+)", re.MULTILINE)
STARTED = re.compile(r"^(\S+) +INFO started ", re.MULTILINE)


def faketime():
    for path in Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"):
        return path
    raise FileNotFoundError("libfaketime is not installed")


class Machines(Ambushes):
    def episodes(self):
        return [
            self.fill_disks,
            self.stall_disks,
            self.fail_disks,
            self.cut_all_power,
            self.wrong_clocks,
        ]

    @contextlib.asynccontextmanager
    async def leaders_on_a_volume(self):
        volume = Volume(self.cluster.directory, self.one_of_each_group())
        await self.cluster.kill(volume.nodes)
        await asyncio.to_thread(volume.enter)
        await self.cluster.start(volume.nodes)
        await self.cluster.sound_groups()
        await asyncio.sleep(2 * OUTAGE_S)  # The preferred ones lead again.
        await self.aim()
        with self.harming(volume.nodes):
            yield volume
        await self.cluster.kill(volume.nodes)
        await asyncio.to_thread(volume.leave)
        await self.cluster.start(volume.nodes)

    async def outlast_exits(self, nodes):
        """Returns the names of those that were still running, and kills them."""
        for node in nodes:
            node.killed = True
        await asyncio.sleep(OUTLAST_BOUND_S)
        running = [node.name for node in nodes if not node.has_exited()]
        await self.cluster.kill(nodes)
        return running

    async def fill_disks(self):
        """Every node must notice, and none may exit."""
        async with self.leaders_on_a_volume() as volume:
            await asyncio.to_thread(volume.fill)
            await self.workload.send_ballast(BALLAST_MIB)
            for node in volume.nodes:
                token = self.cluster.metrics_token
                _, page = await self.client.http(node.url, "GET", "/metrics", token=token)
                if set(DISK_SHORT.findall(page.get("text", ""))) != {"1"}:
                    self.client.mark("trouble", detail=f"{node.name} reports no full disk")
            if len(await self.outlast_exits(volume.nodes)) < len(volume.nodes):
                self.client.mark("trouble", detail="a node exited on a full disk")

    async def stall_disks(self):
        async with self.leaders_on_a_volume() as volume:
            await asyncio.to_thread(volume.stall, OUTLAST_BOUND_S + OUTAGE_S)
            await asyncio.sleep(OUTAGE_S)

    async def fail_disks(self):
        """They return without what they had not synced, and with their witnesses."""
        async with self.leaders_on_a_volume() as volume:
            await asyncio.to_thread(volume.cut_power)
            self.client.mark("disks_failed", running=await self.outlast_exits(volume.nodes))
            await asyncio.to_thread(volume.restore_power)

    async def cut_all_power(self):
        """Every node at once, just after a commit. Only what was synced is left."""
        volume = Volume(self.cluster.directory, self.cluster.all)

        async def restart(*steps):
            async with self.outage():
                await self.cluster.kill(volume.nodes)
                for step in steps:
                    await asyncio.to_thread(step)
                await self.cluster.start(volume.nodes)

        await restart(volume.enter)
        await self.aim()
        await restart(volume.cut_power, volume.restore_power, self.cluster.forget_witnesses)
        await restart(volume.leave)

    def clock_of(self, node):
        return self.cluster.directory / f"{node.name}.clock"

    def set_clock(self, node, offset_s):
        draft = self.cluster.directory / "draft.clock"
        draft.write_text(f"{offset_s:+}\n")
        draft.rename(self.clock_of(node))

    async def jump_clocks(self):
        for node in self.some(self.cluster.all):
            self.set_clock(node, self.rng.choice([-WRONG_BY_S, -20, 0, 20, WRONG_BY_S]))

    async def wrong_clocks(self):
        """They start up to 110 minutes apart and jump each second, also as the leaders die."""
        nodes = self.cluster.all
        for node in nodes:
            self.set_clock(node, self.rng.choice([-WRONG_BY_S, WRONG_BY_S]))
            node.environment = {
                "LD_PRELOAD": faketime(),
                "FAKETIME_TIMESTAMP_FILE": self.clock_of(node),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
        await self.kill_everything()
        started = datetime.fromisoformat(STARTED.findall(nodes[0].log.read_text())[-1])
        if abs(started.timestamp() - time.time()) < WRONG_BY_S / 2:
            raise Stuck(f"the clock of {nodes[0].name} is not wrong")
        async with self.repeating(1, lambda: [self.jump_clocks()]):
            self.groups = await self.cluster.sound_groups()
            await self.aim()
            await self.kill_leaders()
            await asyncio.sleep(2 * OUTAGE_S)
        for node in nodes:
            node.environment = {}
        await self.kill_everything()
