"""The faults, one episode at a time, with marks in the record that the checkers go by.

`outage` to `connected`: some group may lack a majority. At all other times the five seconds apply.
`no_majority`: from `since` to `at`, every decision group certainly lacked a majority, or else those
numbered in `only`, out of `groups`.
"""

import asyncio
import contextlib
import signal
import time

OUTLAST_BOUND_S = 5.6  # Long enough for a missed five-second bound to show.
OUTAGE_S = 1.5


class Faults:
    def __init__(self, cluster, rng):
        self.cluster, self.client, self.rng = cluster, cluster.client, rng
        self.groups = []

    def episodes(self):
        episodes = [
            self.kill_leaders,
            self.kill_random_nodes,
            self.kill_everything,
            self.pause_leaders,
            self.pause_coordinator_majority,
            self.wipe_leaders,
            self.roll_back_leaders,
            self.one_down_and_another_restarted,
            self.wiped_beside_a_laggard,
            self.rolled_back_beside_a_laggard,
        ]
        if self.cluster.links:
            episodes += [self.cut_off_leaders, self.deafen_leaders, self.cut_coordinators_apart]
        if self.apart_from_the_catalog():
            episodes.append(self.pause_decision_followers)
        return episodes

    async def run(self, rounds, only):
        """Goes through all the episodes, or `only` those named, in a shuffled order."""
        self.groups = await self.cluster.sound_groups()
        episodes = [e for e in self.episodes() if not only or e.__name__ in only] * rounds
        if unknown := set(only or []) - {episode.__name__ for episode in episodes}:
            raise ValueError(f"this suite and shape have no faults called {sorted(unknown)}")
        self.rng.shuffle(episodes)
        for number, episode in enumerate(episodes, 1):
            self.groups = await self.cluster.sound_groups()
            print(f"{number} of {len(episodes)}: {episode.__name__}", flush=True)
            self.client.mark("fault", name=episode.__name__)
            await episode()
            await asyncio.sleep(0.3)
            await self.cluster.note_counters()
            self.cluster.note_halts()
        await self.cluster.sound_groups()

    def of_kind(self, kind):
        return [group for group in self.groups if group["kind"] == kind]

    def apart_from_the_catalog(self):
        """The decision groups that share no node with the catalog, by number."""
        (catalog,) = self.of_kind("catalog")
        decisions = enumerate(self.of_kind("decision"))
        return {n: g for n, g in decisions if set(g["members"]).isdisjoint(catalog["members"])}

    def one_of_each_group(self, leaders=True, besides=()):
        """Picks as many nodes as it can without taking two members of any group."""
        candidates = [g["leader"] for g in self.groups] if leaders else list(self.cluster.nodes)
        self.rng.shuffle(candidates)
        barred, chosen = {node.name for node in besides}, []
        for name in candidates:
            if name not in barred:
                chosen.append(self.cluster.nodes[name])
                barred.update(m for g in self.groups if name in g["members"] for m in g["members"])
        return chosen

    @contextlib.asynccontextmanager
    async def outage(self):
        self.client.mark("outage")
        yield
        self.client.mark("connected")
        await asyncio.sleep(OUTLAST_BOUND_S)

    async def hold_without_majority(self, **which):
        await asyncio.sleep(0.1)  # For signals to take effect.
        since = time.monotonic()
        await asyncio.sleep(OUTAGE_S)
        self.client.mark("no_majority", since=since, **which)

    @contextlib.contextmanager
    def harming(self, nodes):
        for node in nodes:
            node.harmed = True
        yield
        for node in nodes:
            node.harmed = False

    @contextlib.contextmanager
    def pausing(self, nodes):
        with self.harming(nodes):
            for node in nodes:
                node.send(signal.SIGSTOP)
            yield
            for node in nodes:
                node.send(signal.SIGCONT)

    async def on_disks(self, nodes, action):
        await asyncio.to_thread(lambda: [getattr(node, action)() for node in nodes])

    async def kill_for_a_while(self, nodes):
        await self.cluster.kill(nodes)
        await asyncio.sleep(OUTLAST_BOUND_S)
        await self.cluster.start(nodes)

    async def kill_leaders(self):
        await self.kill_for_a_while(self.one_of_each_group())

    async def kill_random_nodes(self):
        nodes = self.rng.sample(self.cluster.all, len(self.cluster.all) // 2)
        async with self.outage():
            await self.cluster.kill(nodes)
            await asyncio.sleep(OUTAGE_S)
            await self.cluster.start(nodes)

    async def kill_everything(self):
        async with self.outage():
            await self.cluster.kill(self.cluster.all)
            await self.cluster.start(self.cluster.all)

    async def pause_leaders(self):
        with self.pausing(self.one_of_each_group()):
            await asyncio.sleep(OUTLAST_BOUND_S)

    async def pause_coordinator_majority(self):
        """One decision group keeps its leader alone; the others keep one member at most."""
        spared = self.rng.choice(self.of_kind("decision"))["leader"]
        async with self.outage():
            with self.pausing([n for n in self.cluster.coordinators if n.name != spared]):
                await self.hold_without_majority()

    async def pause_decision_followers(self):
        """Their leaders still get votes and timestamps, and lack only a majority to decide."""
        groups = self.apart_from_the_catalog()
        followers = [m for g in groups.values() for m in g["members"] if m != g["leader"]]
        async with self.outage():
            with self.pausing([self.cluster.nodes[name] for name in followers]):
                count = len(self.of_kind("decision"))
                await self.hold_without_majority(only=list(groups), groups=count)

    async def wipe_leaders(self):
        nodes = self.one_of_each_group()
        await self.cluster.kill(nodes)
        await self.on_disks(nodes, "wipe_disk")
        await self.cluster.start(nodes)
        await asyncio.sleep(OUTAGE_S)

    async def save_disks(self, nodes):
        with self.pausing(nodes):
            await asyncio.sleep(0.05)
            await self.on_disks(nodes, "save_disk")

    async def roll_back_leaders(self):
        nodes = self.one_of_each_group()
        await self.save_disks(nodes)
        await asyncio.sleep(OUTAGE_S)
        await self.cluster.kill(nodes)
        await self.on_disks(nodes, "restore_disk")
        await self.cluster.start(nodes)
        await asyncio.sleep(OUTAGE_S)

    async def one_down_and_another_restarted(self):
        down = self.one_of_each_group()
        restarted = self.one_of_each_group(leaders=False, besides=down)
        await self.cluster.kill(down)
        await asyncio.sleep(OUTAGE_S)
        async with self.outage():
            await self.cluster.kill(restarted)
            await self.cluster.start(restarted)
        await self.cluster.start(down)

    async def beside_a_laggard(self, damage):
        """Of A, B and C, only B and C have the latest commits. B's disk loses them, and A and B
        run without C. If they formed a majority, those commits would be gone."""
        damaged = self.one_of_each_group()
        laggards = self.one_of_each_group(leaders=False, besides=damaged)
        keepers = [node for node in self.cluster.all if node not in damaged + laggards]
        await self.save_disks(damaged)
        await self.cluster.kill(laggards)
        await asyncio.sleep(2 * OUTAGE_S)
        async with self.outage():
            await self.cluster.kill(damaged + keepers)
            await self.on_disks(damaged, damage)
            await self.cluster.start(damaged + laggards)
            await asyncio.sleep(2 * OUTAGE_S)
            await self.cluster.start(keepers)

    async def wiped_beside_a_laggard(self):
        await self.beside_a_laggard("wipe_disk")

    async def rolled_back_beside_a_laggard(self):
        await self.beside_a_laggard("restore_disk")

    async def cut_leaders(self, both_ways):
        nodes = self.one_of_each_group()
        cut = [(other, node.name) for node in nodes for other in self.cluster.nodes]
        cut += [(b, a) for a, b in cut if both_ways]
        with self.harming(nodes):
            await self.cluster.links.cut(cut, reset=both_ways and self.rng.random() < 0.5)
            await asyncio.sleep(OUTLAST_BOUND_S)
            await self.cluster.heal_links()

    async def cut_off_leaders(self):
        await self.cut_leaders(both_ways=True)

    async def deafen_leaders(self):
        await self.cut_leaders(both_ways=False)

    async def cut_coordinators_apart(self):
        """Each coordinator still reaches every store and every client."""
        names = [node.name for node in self.cluster.coordinators]
        async with self.outage():
            await self.cluster.links.cut([(a, b) for a in names for b in names])
            await self.hold_without_majority()
            await self.cluster.heal_links()
