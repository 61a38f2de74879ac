"""What operators are told to do, and faults that need no more than signals.

`waiting`: from `since` to `at` nobody could know the truth about `groups`. `status` printed `said`,
and was to give `reason` for each.
`drained`: at `since`, the drains of `nodes` had exited with `codes`.
"""

import asyncio
import signal
import time

from ambushes import SHARDS_AT_ONCE, Ambushes, get_of
from client import id_in, new_id
from cluster import PATIENCE_S, Stuck
from faults import OUTAGE_S, OUTLAST_BOUND_S
from firewall import Firewall
from workload import ledger

NEW_HOST = "127.0.0.99"


class Operators(Ambushes):
    def episodes(self):
        episodes = [
            self.vouch_for_rebooted_stores,
            self.vouch_for_rebooted_coordinators,
            self.vouch_after_two_lost_store_disks,
            self.vouch_after_two_lost_coordinator_disks,
            self.drain_leaders,
            self.starve_leaders,
            self.read_expired_snapshots_of_held_keys,
        ]
        if isinstance(self.cluster.links, Firewall):  # Proxies cannot follow a node that moves.
            episodes.append(self.replace_at_new_addresses)
        if self.apart_from_the_catalog():
            episodes.append(self.a_decision_group_goes_back_and_reboots)
        return episodes

    async def vouch_for(self, node, flags):
        if (result := await self.cluster.command("vouch", "--name", node.name, *flags)).returncode:
            raise Stuck(f"could not vouch for {node.name}: {result.stderr}")

    async def await_a_vouch(self, kind, two_lost):
        """Of A, B and C, A goes first. Then either B reboots while A stays away, or both lose their
        disks. C has every commit, so a vouch for B may lose none. Until then nobody is served."""
        puts = self.puts("vouched", SHARDS_AT_ONCE)
        groups = self.named(puts) if kind == "shard" else self.of_kind(kind)
        trios = sorted({tuple(sorted(group["members"])) for group in groups})
        shuffled = ([self.cluster.nodes[n] for n in self.rng.sample(trio, 3)] for trio in trios)
        first, doubtful, keepers = map(list, zip(*shuffled))

        def probes():
            for put in puts.values():
                yield self.workload.commit_steadily([put], role="waiting")
                yield self.client.read(self.workload.anywhere(), [get_of(put)], role="waiting")

        await self.cluster.kill(first)
        await asyncio.sleep(2 * OUTAGE_S)
        await self.aim()
        async with self.repeating(0.3, probes), self.outage():
            await self.cluster.kill(doubtful + keepers)
            since = time.monotonic()
            if two_lost:
                await self.on_disks(first + doubtful, "wipe_disk")
                await self.cluster.start(first + doubtful + keepers)
            else:
                await self.on_disks(doubtful, "forget_witnesses")
                await self.cluster.start(doubtful + keepers)
            await asyncio.sleep(2 * OUTAGE_S)
            said, names = (await self.cluster.command("status")).stdout, [g["name"] for g in groups]
            reason = (
                "have both lost data" if two_lost else "cannot tell whether its disk is current"
            )
            self.client.mark("waiting", since=since, groups=names, said=said, reason=reason)
            flags = ["--yes"] if not two_lost else [] if kind == "shard" else ["--accept-loss"]
            await asyncio.gather(*(self.vouch_for(node, flags) for node in doubtful))
        await self.cluster.start([node for node in first if node.killed])

    async def vouch_for_rebooted_stores(self):
        await self.await_a_vouch("shard", two_lost=False)

    async def vouch_for_rebooted_coordinators(self):
        await self.await_a_vouch("decision", two_lost=False)

    async def vouch_after_two_lost_store_disks(self):
        await self.await_a_vouch("shard", two_lost=True)

    async def vouch_after_two_lost_coordinator_disks(self):
        await self.await_a_vouch("decision", two_lost=True)

    async def a_decision_group_goes_back_and_reboots(self):
        """It must halt rather than call aborted what it has forgotten. Then it gets its newer
        disks again."""
        number, group = self.rng.choice(list(self.apart_from_the_catalog().items()))
        nodes, count = self.members(group), len(self.of_kind("decision"))
        puts, forgotten = list(self.puts("forgotten").values()), []

        def probes():
            txn_id, url = id_in([number], count), self.workload.anywhere()
            yield self.workload.commit_steadily([self.rng.choice(puts)], txn_id, role="old_disks")
            yield self.client.resolve(url, self.rng.choice(forgotten))
            yield self.client.lookup(url, self.rng.choice(forgotten))

        await self.save_disks(nodes)
        for put in puts:
            forgotten.append(id_in([number], count))
            await self.workload.commit_steadily([put], forgotten[-1])
        await asyncio.sleep(2 * OUTAGE_S)  # Until the shards have logged them.
        async with self.repeating(0.1, probes), self.outage():
            await self.cluster.kill(nodes)
            since = time.monotonic()
            await self.on_disks(nodes, "swap_disks")
            await self.on_disks(nodes, "forget_witnesses")
            await self.cluster.start(nodes)
            await asyncio.sleep(3 * OUTAGE_S)
            await self.cluster.kill(nodes)
            self.cluster.note_halts(group)
            self.client.mark("old_disks", since=since, shards=[group["name"]], rebooted=True)
            await self.on_disks(nodes, "swap_disks")
            await self.on_disks(nodes, "forget_witnesses")
            await self.cluster.start(nodes)

    async def drain_leaders(self):
        """They are mostly the preferred leaders, which would otherwise soon lead again."""
        nodes = self.one_of_each_group()
        await self.aim()
        drains = (self.cluster.command("drain", "--name", node.name) for node in nodes)
        codes, since = [each.returncode for each in await asyncio.gather(*drains)], time.monotonic()
        watcher = asyncio.create_task(self.watch_leaders())
        await asyncio.sleep(OUTLAST_BOUND_S + OUTAGE_S)
        watcher.cancel()
        self.client.mark("drained", since=since, nodes=[n.name for n in nodes], codes=codes)
        await self.cluster.kill(nodes)
        await self.cluster.start(nodes)

    async def starve_leaders(self):
        """They run for about a twentieth of the time, so that they are neither dead nor well."""
        nodes, end = self.one_of_each_group(), time.monotonic() + 2 * OUTLAST_BOUND_S

        async def starve(node):
            while time.monotonic() < end:
                node.send(signal.SIGSTOP)
                await asyncio.sleep(self.rng.uniform(0.05, 0.35))
                node.send(signal.SIGCONT)
                await asyncio.sleep(0.01)

        with self.harming(nodes):
            await asyncio.gather(*map(starve, nodes))

    async def replace_at_new_addresses(self):
        """Empty machines take the leaders' places, and only they have the new cluster file. The
        majority then needs them. In the end they move back, with their data."""
        nodes, usual = self.one_of_each_group(), self.cluster.directory / "cluster.toml"
        changed, text = usual.with_name("moved.toml"), usual.read_text()
        for node in nodes:
            port = self.cluster.links.ports[node.name]
            text = text.replace(f'"127.0.0.1:{port}"', f'"{NEW_HOST}:{port}"')
        changed.write_text(text)

        async def start_with(path):
            for node in nodes:
                node.command[node.command.index("--cluster") + 1] = str(path)
            await self.cluster.start(nodes)

        await self.cluster.kill(nodes)
        await self.on_disks(nodes, "wipe_disk")
        await self.on_disks(nodes, "forget_witnesses")
        await start_with(changed)
        self.groups = await self.cluster.sound_groups()
        with self.pausing(self.one_of_each_group(leaders=False, besides=nodes)):
            await asyncio.sleep(OUTLAST_BOUND_S)
        await self.cluster.sound_groups()
        await self.cluster.kill(nodes)
        await start_with(usual)

    async def expired_snapshot(self, reads):
        """One that each of these reads has been refused for."""
        url, deadline = self.workload.somewhere_unharmed(), time.monotonic() + 3 * PATIENCE_S
        snapshot = min([*self.workload.snapshots, *self.workload.old_snapshots])
        for read in reads:
            while (await self.client.read(url, [read], snapshot))["status"] != 410:
                if time.monotonic() > deadline:
                    raise Stuck(f"the snapshot {snapshot} never expires")
                await asyncio.sleep(0.5)
        return snapshot

    async def read_expired_snapshots_of_held_keys(self):
        """Transactions hold the keys while they wait for the ledger, which stands still."""
        puts = {new_id(): put for put in self.puts("held").values()}
        snapshot = await self.expired_snapshot(map(get_of, puts.values()))
        payments = [node for node in self.cluster.all if node.store == "payments"]
        url = self.workload.somewhere_unharmed()
        self.workload.unsettled.update(puts)
        async with self.outage(), asyncio.TaskGroup() as holders:
            with self.pausing(payments):
                for txn_id, put in puts.items():
                    ops = [put, ledger("open", txn_id)]  # A contended account would vote first.
                    request = {"id": txn_id, "timeout_ms": 5000, "ops": ops}
                    holders.create_task(self.client.commit(url, request))
                await asyncio.sleep(0.3)
                _, answer = await self.client.http(url, "GET", "/v1/locks?limit=1000", wait_s=2)
                voted = (lock for lock in answer.get("locks", []) if lock["state"] != "waiting")
                held = puts.keys() & {lock["transaction"] for lock in voted}
                if not held:
                    self.client.mark("trouble", detail="no key was held for the expired reads")
                reads = (
                    self.client.read(url, [get_of(puts[txn_id])], snapshot, role="expired")
                    for txn_id in held
                )
                await asyncio.gather(*reads)
