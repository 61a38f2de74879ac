"""Faults aimed at leaders that answer reads alone, at hand-backs, and at shards that must halt.

`deposed`: from `since` to `at` the coordinators at `urls` could reach, of some shards, only leaders
whose successors had already committed.
`hand_back_blocked`: from `since` to `at` some decision groups had no majority, while the preferred
leaders of `shards` were back and did not lead.
`old_disks`: from `since` to `at` all replicas of `shards` ran on old disks. They had lost their
witnesses if `rebooted`.
`no_catalog`: from `since` to `at` the catalog had no majority.
"""

import asyncio
import contextlib
import math
import signal
import time

from client import id_in, new_id
from cluster import PATIENCE_S
from faults import OUTAGE_S, OUTLAST_BOUND_S
from strikes import Strikes
from workload import doc, kv

SHARDS_AT_ONCE = 6
HAND_BACK_AFTER_S = 2


def both_ways(nodes, others):
    pairs = [(a.name, b.name) for a in nodes for b in others if a is not b]
    return pairs + [(b, a) for a, b in pairs]


def get_of(put):
    return (kv if put["op"] == "kv.put" else doc)("get", put["partition"], put["key"])


class Ambushes(Strikes):
    def episodes(self):
        episodes = super().episodes() + [
            self.old_and_rebooted_beside_a_laggard,
            self.whole_shards_go_back,
            self.whole_shards_go_back_and_reboot,
        ]
        if self.cluster.links:
            episodes += [
                self.read_deposed_leaders,
                self.read_deposed_leaders_as_the_catalog_dies,
                self.read_deposed_leaders_and_a_deposed_catalog,
                self.cut_successors_from_the_catalog,
                self.split_in_two,
                self.cut_at_random,
            ]
        if self.apart_from_the_catalog():
            episodes += [self.block_hand_back, self.stop_the_catalog]
        return episodes

    def members(self, *groups):
        return [self.cluster.nodes[name] for group in groups for name in group["members"]]

    def puts(self, key, count=None):
        """By shard, for `count` or all shards of seats and orders: a write to it alone."""
        puts = {
            shard: kv("put", name, key, value="x")
            if store == "seats"
            else doc("put", name, key, body=0)
            for (store, name), shards in self.workload.shards_found.items()
            for shard in shards
        }
        chosen = self.rng.sample(sorted(puts), min(count or len(puts), len(puts)))
        return {shard: puts[shard] for shard in chosen}

    def named(self, names):
        return [group for group in self.groups if group["name"] in names]

    @contextlib.asynccontextmanager
    async def repeating(self, every_s, calls):
        """Starts all of `calls()` again and again, and in the end waits for those under way."""

        async def repeat():
            while True:
                for call in calls():
                    tasks.create_task(call)
                await asyncio.sleep(every_s)

        async with asyncio.TaskGroup() as tasks:
            repeater = tasks.create_task(repeat())
            yield
            repeater.cancel()

    async def read_deposed(self, place, catalog_fate):
        """Some shards' leaders are left with one coordinator of each decision group. Those reach
        nobody else but the catalog, so they get timestamps and never hear from the successors."""
        self.groups = await self.cluster.sound_groups()
        puts, nodes = self.puts("deposed", SHARDS_AT_ONCE), self.cluster.nodes
        old = [nodes[group["leader"]] for group in self.named(puts)]
        catalog, issuers = self.members(*self.of_kind("catalog")), self.leaders("catalog")
        misled = [nodes[group["members"][place]] for group in self.of_kind("decision")]
        if catalog_fate:
            misled = [node for node in misled if node not in catalog]
        cut, sleepers = [], old
        if catalog_fate == "deposed":
            cut, misled, sleepers = both_ways(issuers, catalog), misled + issuers, old + issuers
        rest = [node for node in self.cluster.all if node not in old + misled]
        cut += both_ways(old, rest) + both_ways(misled, [n for n in rest if n not in catalog])
        timestamps, cut_at, superseded = [], math.inf, asyncio.Event()

        async def write():
            request = {"id": new_id(), "timeout_ms": 1000, "ops": list(puts.values())}
            self.workload.unsettled.add(request["id"])
            url = self.workload.somewhere_unharmed()
            call = await self.client.commit(url, request, role="deposed")
            if call["status"] == 200:
                timestamps.append(call["answer"]["timestamp"])
                if call["sent"] > cut_at:
                    superseded.set()

        def writes_and_reads():
            yield write()
            for node in misled * 4 + self.cluster.coordinators:
                # Fresh, before the fault, at the latest commit, or anywhere between.
                taken = timestamps and [timestamps[0], timestamps[-1], self.rng.choice(timestamps)]
                snapshot = self.rng.choice([None, None, None, *taken])
                read = get_of(self.rng.choice(list(puts.values())))
                yield self.client.read(node.url, [read], snapshot, 400, role="deposed")

        sleepers = sleepers if self.rng.random() < 0.75 else []
        async with self.repeating(0.06, writes_and_reads):
            await self.aim()
            with self.harming(misled):
                await self.cluster.links.cut(cut)
                await asyncio.sleep(self.rng.random() * 0.1)
                for node in sleepers:
                    node.send(signal.SIGSTOP)
                cut_at = time.monotonic()
                if catalog_fate == "killed" and place == 0:
                    await self.cluster.kill(issuers)
                await self.cluster.patiently(superseded.wait(), "no successor commits")
                since = time.monotonic()
                if catalog_fate == "killed" and place > 0:
                    await self.cluster.kill(issuers)
                await asyncio.sleep(self.rng.uniform(0.1, 0.3))  # Reads queue for the sleepers.
                for node in sleepers:
                    node.send(signal.SIGCONT)
                await asyncio.sleep(OUTAGE_S)
                self.client.mark("deposed", since=since, urls=[node.url for node in misled])
                await self.cluster.heal_links()
                await asyncio.sleep(0.5)
        await self.cluster.start([node for node in issuers if node.killed])

    async def read_deposed_leaders(self, catalog_fate=None):
        for place in range(3):
            await self.read_deposed(place, catalog_fate)

    async def read_deposed_leaders_as_the_catalog_dies(self):
        await self.read_deposed_leaders("killed")

    async def read_deposed_leaders_and_a_deposed_catalog(self):
        await self.read_deposed_leaders("deposed")

    async def cut_successors_from_the_catalog(self):
        """They reach a majority of every group, but not the leader that must log their fences."""
        shards, nodes = self.some(self.of_kind("shard")), self.cluster.nodes
        old = [nodes[group["leader"]] for group in shards]
        await self.cluster.links.cut(both_ways(self.members(*shards), self.leaders("catalog")))
        await self.cluster.kill(old)
        await asyncio.sleep(OUTLAST_BOUND_S + OUTAGE_S)
        await self.cluster.heal_links()
        await self.cluster.start(old)

    async def cut_anyhow(self, cut):
        await self.aim()
        async with self.outage():
            await self.cluster.links.cut(cut)
            await asyncio.sleep(OUTLAST_BOUND_S + OUTAGE_S)  # TCP's next try is then 5 s away.
            await self.cluster.heal_links()

    async def split_in_two(self):
        half = self.rng.sample(self.cluster.all, len(self.cluster.all) // 2)
        await self.cut_anyhow(both_ways(half, [n for n in self.cluster.all if n not in half]))

    async def cut_at_random(self):
        """A fifth of all directions."""
        names = list(self.cluster.nodes)
        await self.cut_anyhow([(a, b) for a in names for b in names if self.rng.random() < 0.2])

    async def await_preferred_leaders(self, restarted=()):
        """Of the groups whose preferred replicas have restarted, or else of all."""
        since = time.monotonic()
        while time.monotonic() < since + PATIENCE_S:
            self.groups = await self.cluster.sound_groups()
            if all(
                group["leader"] == group["members"][0]
                for group in self.named(restarted) or self.groups
            ):
                break
            await asyncio.sleep(0.2)
        self.client.mark(
            "leaders_returned", seconds=time.monotonic() - since, restarted=bool(restarted)
        )

    async def block_hand_back(self):
        """Preferred leaders return, and just before they are due to lead again, some decision
        groups lose their majority. A shard that handed back now would stop."""
        await self.await_preferred_leaders()
        stuck, count = self.apart_from_the_catalog(), len(self.of_kind("decision"))
        followers = [node for group in stuck.values() for node in self.members(group)[1:]]
        others = [number for number in range(count) if number not in stuck]
        puts = self.puts("kept")
        preferred = [self.members(group)[0] for group in self.named(puts)]
        await self.cluster.kill(preferred)
        await asyncio.sleep(OUTAGE_S)
        await self.aim()
        starting = asyncio.create_task(self.cluster.start(preferred))
        await asyncio.sleep(HAND_BACK_AFTER_S - 0.3)
        async with self.outage():
            with self.pausing(followers):
                since = time.monotonic()
                await self.probe_each(puts, others, count, OUTLAST_BOUND_S + 2 * HAND_BACK_AFTER_S)
                self.client.mark("hand_back_blocked", since=since, shards=list(puts))
        await starting
        await self.await_preferred_leaders(restarted=puts)

    async def stop_the_catalog(self):
        """Its leader runs on alone, and some shards lose theirs."""
        (catalog,), count = self.of_kind("catalog"), len(self.of_kind("decision"))
        followers = [node for node in self.members(catalog) if node.name != catalog["leader"]]
        puts, others = (
            self.puts("uncatalogued", SHARDS_AT_ONCE),
            list(self.apart_from_the_catalog()),
        )
        struck = [self.cluster.nodes[group["leader"]] for group in self.named(puts)[::2]]

        def probes():
            for put in puts.values():
                yield self.workload.commit_steadily([put], id_in(others, count), role="no_catalog")

        await self.aim()
        async with self.outage():
            with self.pausing(followers):
                await self.cluster.kill(struck)
                await asyncio.sleep(0.1)  # For signals to take effect.
                since = time.monotonic()
                async with self.repeating(0.3, probes):
                    await asyncio.sleep(OUTLAST_BOUND_S)
                self.client.mark("no_catalog", since=since)
        await self.cluster.start(struck)

    async def old_and_rebooted_beside_a_laggard(self):
        await self.beside_a_laggard("restore_disk_and_reboot")

    async def whole_shards_go_back(self, rebooted=False):
        """This is beyond the promised faults: they must serve nobody. Then they get their newer
        disks again, and nothing may be missing."""
        puts = self.puts("old", SHARDS_AT_ONCE // 2)
        nodes = self.members(*self.named(puts))

        def probes():
            for put in puts.values():
                yield self.workload.commit_steadily([put], role="old_disks")
                yield self.client.read(self.workload.anywhere(), [get_of(put)], role="old_disks")

        self.client.mark("outage")  # Whole shards are paused for as long as the copying takes.
        await self.save_disks(nodes)
        self.client.mark("connected")
        async with self.repeating(0.2, probes):
            await asyncio.sleep(4 * OUTAGE_S)  # Until the feeds have let newer commits go.
            async with self.outage():
                await self.cluster.kill(nodes)
                since = time.monotonic()
                await self.on_disks(nodes, "swap_disks")
                if rebooted:
                    await self.on_disks(nodes, "forget_witnesses")
                await self.cluster.start(nodes)
                await asyncio.sleep(3 * OUTAGE_S)
                await self.cluster.kill(nodes)
                self.cluster.note_halts()
                self.client.mark("old_disks", since=since, shards=list(puts), rebooted=rebooted)
                await self.on_disks(nodes, "swap_disks")
                await self.on_disks(nodes, "forget_witnesses")
                await self.cluster.start(nodes)

    async def whole_shards_go_back_and_reboot(self):
        await self.whole_shards_go_back(rebooted=True)
