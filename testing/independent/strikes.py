"""Faults aimed at commits that the stores have not yet logged, and at what takes over from them.

A `strike` comes just after a commit to every shard was acknowledged, or just after one was sent.
`takeover_blocked`: from `since` to `at`, shards had lost their leaders while a decision group had
no majority. The first signal was sent at `begun`, and the shards in `spared` were not harmed.
`leaders`: each group's leader and term, by `/v1/status`.
"""

import asyncio
import signal
import time

from client import id_in
from crowd import ARRIVE_WITHIN_S, Crowd
from deadlines import BOUND_S
from faults import OUTAGE_S, OUTLAST_BOUND_S, Faults
from workload import BUYERS, doc, kv

BALLAST_MIB = 200
STRIKES_IN_A_ROW = 3


class Strikes(Faults):
    def __init__(self, cluster, rng, workload):
        super().__init__(cluster, rng)
        self.workload = workload

    def episodes(self):
        episodes = super().episodes() + [
            self.strike_store_leaders,
            self.strike_store_and_decision_leaders,
            self.strike_successors,
            self.freeze_store_leaders,
            self.strike_whole_shards,
            self.freeze_whole_shards,
            self.strike_everything,
            self.strike_without_coordinators,
            self.wiped_while_another_is_down,
            self.far_behind_and_needed,
            self.corrupt_leaders,
            self.terminate_leaders,
            self.overload,
        ]
        if self.cluster.links:
            episodes += [self.cut_store_leaders_from_followers, self.cut_leaders_from_each_other]
            episodes += [self.cut_off_whole_shards]
        if self.apart_from_the_catalog():
            episodes.append(self.block_takeover)
        return episodes

    def leaders(self, *kinds):
        names = {group["leader"] for group in self.groups if group["kind"] in kinds}
        return [self.cluster.nodes[name] for name in sorted(names)]

    def some(self, items):
        """All of them, or else about half, so that a commit is also lost from only some shards."""
        items = list(items)
        return self.rng.sample(items, self.rng.choice([len(items), (len(items) + 1) // 2]))

    def whole_shards(self):
        return [
            self.cluster.nodes[m] for g in self.some(self.of_kind("shard")) for m in g["members"]
        ]

    async def aim(self):
        in_flight = self.rng.random() < 0.25
        event = self.workload.wide_sent if in_flight else self.workload.wide_committed
        event.clear()
        await self.cluster.patiently(event.wait(), "no commit reaches every shard")
        if in_flight:
            await asyncio.sleep(self.rng.random() * 0.02)
        self.client.mark("strike")

    async def rounds(self):
        for _ in range(STRIKES_IN_A_ROW):
            self.groups = await self.cluster.sound_groups()
            await self.aim()
            yield

    async def kill_briefly(self, nodes):
        await self.cluster.kill(nodes)
        await asyncio.sleep(self.rng.choice([0, OUTAGE_S]))
        await self.cluster.start(nodes)
        await asyncio.sleep(OUTAGE_S)

    async def strike_store_leaders(self):
        async for _ in self.rounds():
            await self.kill_briefly(self.some(self.leaders("shard")))

    async def strike_store_and_decision_leaders(self):
        async for _ in self.rounds():
            await self.kill_briefly(self.some(self.leaders("shard")) + self.leaders("decision"))

    async def strike_successors(self):
        """Kills each shard's new leader as soon as it is seen, in or just after its takeover."""
        nodes = self.leaders("shard")
        followers = [n for n in self.cluster.all if n.role == "store" and n not in nodes]
        followers = self.rng.sample(followers, min(12, len(followers)))
        won = {node: (await self.cluster.counters(node))["elections_won"] for node in followers}
        await self.aim()
        async with self.outage():
            await self.cluster.kill(nodes)
            end = time.monotonic() + 2 * OUTAGE_S

            async def watch(node):
                while time.monotonic() < end:
                    if (await self.cluster.counters(node))["elections_won"] > won[node]:
                        nodes.append(node)
                        self.client.mark("successor_killed")
                        return await self.cluster.kill([node])
                    await asyncio.sleep(0.01)

            await asyncio.gather(*map(watch, followers))
            await self.cluster.start(nodes)

    async def freeze_store_leaders(self):
        """They wake with their claims and unlogged commits, before or after being replaced."""
        async for _ in self.rounds():
            with self.pausing(self.some(self.leaders("shard"))):
                await asyncio.sleep(self.rng.uniform(0.4, 2))
            await asyncio.sleep(OUTAGE_S)

    async def strike_whole_shards(self):
        nodes = self.whole_shards()
        await self.aim()
        async with self.outage():
            await self.cluster.kill(nodes)
            await asyncio.sleep(OUTAGE_S)
            await self.cluster.start(nodes)

    async def freeze_whole_shards(self):
        """The feeds alone have their last commits, and the decision leaders then die too."""
        nodes, deciders = self.whole_shards(), self.leaders("decision")
        await self.aim()
        async with self.outage():
            with self.pausing(nodes):
                await self.kill_briefly(deciders)
                await self.cluster.kill([node for node in nodes if node in self.leaders("shard")])
            await self.cluster.start([node for node in nodes if node.killed])

    async def strike_everything(self):
        """Twice: the second time during recovery, and with the witnesses gone as in a reboot."""
        await self.aim()
        async with self.outage():
            await self.cluster.kill(self.cluster.all[::-1])
            await self.cluster.start(self.cluster.all)
            await asyncio.sleep(self.rng.random())
            await self.cluster.kill(self.cluster.all)
            self.cluster.forget_witnesses()
            await self.cluster.start(self.cluster.all)

    async def strike_without_coordinators(self):
        """Store leaders die and return while no decision group has a majority."""
        spared = self.rng.choice(self.cluster.coordinators)
        coordinators = [node for node in self.cluster.coordinators if node is not spared]
        nodes = self.leaders("shard")
        await self.aim()
        async with self.outage():
            await self.cluster.kill(nodes + coordinators)
            await self.cluster.start(nodes)
            await self.hold_without_majority()
            await self.cluster.start(coordinators)

    async def watch_leaders(self):
        while True:
            sent, url = time.monotonic(), self.cluster.unharmed_urls()[0]
            status, answer = await self.client.http(url, "GET", "/v1/status", wait_s=3)
            if status == 200:
                self.note_leaders(answer["groups"], sent)
            await asyncio.sleep(0.1)

    def note_leaders(self, groups, sent):
        leaders = {group["name"]: [group["leader"], group["term"]] for group in groups}
        self.client.mark("leaders", sent=sent, leaders=leaders)

    async def probe_each(self, puts, groups, count, seconds):
        """Commits to each shard by itself, with ids that these decision groups decide."""
        end, commit = time.monotonic() + seconds, self.workload.commit_steadily
        async with asyncio.TaskGroup() as probes:
            while time.monotonic() < end:
                for shard, put in puts.items():
                    probes.create_task(commit([put], id_in(groups, count), shard=shard))
                await asyncio.sleep(0.3)

    async def block_takeover(self):
        """Some decision groups lose their majority, and two stores their leaders. The third store
        must go on for the other groups' ids in each shard that keeps its leader, and the two must
        not."""
        stuck, count = self.apart_from_the_catalog(), len(self.of_kind("decision"))
        followers = [m for g in stuck.values() for m in g["members"] if m != g["leader"]]
        others = [number for number in range(count) if number not in stuck]
        puts = {
            "seats": [kv("put", name, "x", value="x") for name in self.workload.wide],
            "orders": [doc("put", name, "x", body="x") for name in self.workload.wide],
        }
        spared, struck = self.rng.sample(sorted(puts), 2)
        nodes = [node for node in self.leaders("shard") if node.store != spared]
        get = kv if struck == "seats" else doc
        alone = {
            shard: put | {"key": "alone"}
            for put in puts[spared]
            for shard in self.workload.shards_found[spared, put["partition"]]
        }
        self.note_leaders(self.groups, time.monotonic())
        watcher = asyncio.create_task(self.watch_leaders())
        await self.aim()
        begun = time.monotonic()
        async with self.outage():
            with self.pausing([self.cluster.nodes[name] for name in followers]):
                await asyncio.sleep(0.005)
                await self.cluster.kill(nodes)
                since, seconds = time.monotonic(), OUTLAST_BOUND_S + OUTAGE_S + BOUND_S
                tasks = [asyncio.create_task(self.probe_each(alone, others, count, seconds))]
                while time.monotonic() < since + OUTLAST_BOUND_S + OUTAGE_S:
                    reads = [get("get", name, "x") for name in self.workload.wide]
                    url, commit = self.workload.somewhere_unharmed(), self.workload.commit_steadily
                    calls = (
                        commit(puts[struck], id_in(others, count), role="blocked"),
                        commit(puts[spared], id_in(others, count), role="bystander"),
                        self.client.read(url, reads, role="blocked"),
                    )
                    tasks += map(asyncio.create_task, calls)
                    await asyncio.sleep(0.3)
                watcher.cancel()
                self.client.mark("takeover_blocked", begun=begun, since=since, spared=list(alone))
                self.client.mark("no_majority", since=since, only=list(stuck), groups=count)
        await asyncio.gather(*tasks)
        await self.cluster.start(nodes)

    async def wiped_while_another_is_down(self):
        """The empty replica may not make a majority with the one that is left."""
        down = self.one_of_each_group(leaders=False)
        wiped = self.one_of_each_group(leaders=self.rng.random() < 0.5, besides=down)
        harmed = {node.name for node in down + wiped}
        decisions = self.of_kind("decision")
        only = [n for n, g in enumerate(decisions) if len(harmed & set(g["members"])) == 2]
        await self.cluster.kill(down)
        await asyncio.sleep(OUTAGE_S)
        await self.aim()
        async with self.outage():
            await self.cluster.kill(wiped)
            await self.on_disks(wiped, "wipe_disk")
            await self.cluster.start(wiped)
            await self.hold_without_majority(only=only, groups=len(decisions))
            await self.hold_without_majority(only=only, groups=len(decisions))
            await self.cluster.start(down)

    async def far_behind_and_needed(self):
        """One replica misses much log. It returns as another dies, so the majority needs it."""
        laggards = self.one_of_each_group(leaders=False)
        await self.cluster.kill(laggards)
        await asyncio.sleep(OUTAGE_S)
        await self.workload.send_ballast(BALLAST_MIB)
        nodes = self.one_of_each_group(besides=laggards)
        await self.aim()
        async with self.outage():
            await self.cluster.kill(nodes)
            await self.cluster.start(laggards)
        await self.cluster.start(nodes)

    async def corrupt_leaders(self):
        """Then their disks are wiped, so that no damage is left for a later fault to meet."""
        nodes = self.one_of_each_group()
        await self.aim()
        for damage in ("corrupt_disk", "wipe_disk"):
            await self.cluster.kill(nodes)
            await self.on_disks(nodes, damage)
            await self.cluster.start(nodes)
            await asyncio.sleep(2 * OUTAGE_S)

    async def terminate_leaders(self):
        nodes = self.one_of_each_group()
        await self.aim()
        since = time.monotonic()
        for node in nodes:
            node.killed = node.harmed = True
            node.send(signal.SIGTERM)
        running_at = since
        while (now := time.monotonic()) < since + 10 and not all(n.has_exited() for n in nodes):
            running_at = now
            await asyncio.sleep(0.01)
        self.client.mark("terminated", seconds=running_at - since)
        await self.cluster.kill(nodes)
        await self.cluster.start(nodes)
        await asyncio.sleep(OUTAGE_S)

    async def overload(self):
        """The crowd arrives while the stores stand still, and their leaders die as it is served."""
        block = f"crowd-{self.rng.randrange(10**9)}"
        crowd = Crowd(self.cluster, block, len(self.of_kind("decision")))
        await crowd.hear()
        nodes = self.some(self.leaders("shard"))
        async with self.outage():
            with self.pausing([node for node in self.cluster.all if node.role == "store"]):
                crowd.release()
                await asyncio.sleep(ARRIVE_WITHIN_S)
            await asyncio.sleep(self.rng.uniform(0.1, 0.6))
            await self.cluster.kill(nodes)
        await self.cluster.start(nodes)
        self.workload.partitions |= {("kv", block), *(("doc", buyer) for buyer in BUYERS)}
        for record in await crowd.hear():
            self.workload.adopt(record)

    async def cut_for_a_while(self, nodes, others):
        cut = [(node.name, other.name) for node in nodes for other in others if other is not node]
        await self.aim()
        await self.cluster.links.cut(cut + [(b, a) for a, b in cut], self.rng.random() < 0.5)
        await asyncio.sleep(OUTLAST_BOUND_S)
        await self.cluster.heal_links()

    async def cut_store_leaders_from_followers(self):
        """The coordinators still reach the old leaders, which can still vote from memory."""
        stores = [node for node in self.cluster.all if node.role == "store"]
        await self.cut_for_a_while(self.leaders("shard"), stores)

    async def cut_leaders_from_each_other(self):
        """Every leader keeps its followers, so only a handover helps."""
        await self.cut_for_a_while(self.some(self.leaders("shard")), self.leaders("decision")[:1])

    async def cut_off_whole_shards(self):
        nodes = self.whole_shards()
        cut = [(node.name, other.name) for node in nodes for other in self.cluster.all]
        await self.aim()
        async with self.outage():
            await self.cluster.links.cut(cut + [(b, a) for a, b in cut])
            await asyncio.sleep(2 * OUTAGE_S)
            await self.cluster.heal_links()
