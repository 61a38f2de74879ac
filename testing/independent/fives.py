"""Faults for coordinators in groups of five. Losing two is no outage, so the five seconds run."""

import asyncio

from ambushes import Ambushes, both_ways
from faults import OUTAGE_S, OUTLAST_BOUND_S


class Fives(Ambushes):
    def episodes(self):
        episodes = [
            self.kill_two_of_the_catalog,
            self.kill_two_and_then_shard_leaders,
            self.pause_two,
            self.wiped_while_one_is_away,
            self.old_and_rebooted_while_one_is_away,
            self.wiped_beside_two_laggards,
            self.old_and_rebooted_beside_two_laggards,
            self.power_cut_with_one_missing,
            self.pause_three_followers,
        ]
        return episodes + ([self.cut_off_two] if self.cluster.links else [])

    def five(self, kind=None):
        """The members of a group of coordinators: its leader, and then the rest in any order."""
        group = self.rng.choice(self.of_kind(kind or self.rng.choice(["catalog", "decision"])))
        assert len(group["members"]) == 5, "this suite needs --coordinator-replicas 5"
        members = self.rng.sample(self.members(group), 5)
        return sorted(members, key=lambda node: node.name != group["leader"])

    async def kill_two_of_the_catalog(self):
        await self.aim()
        await self.kill_for_a_while(self.five("catalog")[:2])

    async def kill_two_and_then_shard_leaders(self):
        lost = self.five("decision")[:2]
        await self.aim()
        await self.cluster.kill(lost)
        await asyncio.sleep(OUTAGE_S)
        await self.aim()
        await self.kill_for_a_while(self.leaders("shard"))
        await self.cluster.start(lost)

    async def pause_two(self):
        await self.aim()
        with self.pausing(self.five()[:2]):
            await asyncio.sleep(OUTLAST_BOUND_S)

    async def cut_off_two(self):
        """They still reach each other and their clients."""
        two = self.five()[:2]
        others = [node for node in self.cluster.all if node not in two]
        with self.harming(two):
            await self.cluster.links.cut(both_ways(two, others))
            await asyncio.sleep(OUTLAST_BOUND_S)
            await self.cluster.heal_links()

    async def rejoin_while_one_is_away(self, damage):
        """It must rejoin on three answers, and then count, as another is killed."""
        damaged, away, last, *_ = self.five()
        await self.save_disks([damaged])
        await self.cluster.kill([away])
        await asyncio.sleep(OUTAGE_S)
        await self.aim()
        await self.cluster.kill([damaged])
        await self.on_disks([damaged], damage)
        await self.cluster.start([damaged])
        await self.cluster.await_all([damaged], "/readyz")
        await self.kill_for_a_while([last])
        await self.cluster.start([away])

    async def wiped_while_one_is_away(self):
        await self.rejoin_while_one_is_away("wipe_disk")

    async def old_and_rebooted_while_one_is_away(self):
        await self.rejoin_while_one_is_away("restore_disk_and_reboot")

    async def beside_two_laggards(self, damage):
        """Three have the latest commits. One loses them, and runs with the other two."""
        damaged, *others = self.five("decision")
        laggards, keepers = others[:2], others[2:]
        await self.save_disks([damaged])
        await self.cluster.kill(laggards)
        await asyncio.sleep(2 * OUTAGE_S)
        async with self.outage():
            await self.cluster.kill([damaged, *keepers])
            await self.on_disks([damaged], damage)
            await self.cluster.start([damaged, *laggards])
            await asyncio.sleep(2 * OUTAGE_S)
            await self.cluster.start(keepers)

    async def wiped_beside_two_laggards(self):
        await self.beside_two_laggards("wipe_disk")

    async def old_and_rebooted_beside_two_laggards(self):
        await self.beside_two_laggards("restore_disk_and_reboot")

    async def power_cut_with_one_missing(self):
        missing = self.five()[0]
        await self.aim()
        async with self.outage():
            await self.cluster.kill(self.cluster.all)
            self.cluster.forget_witnesses()
            await self.cluster.start([node for node in self.cluster.all if node is not missing])
        await self.cluster.start([missing])

    async def pause_three_followers(self):
        """A leader and one follower are no majority, though they would be of three."""
        paused, decisions = self.five("decision")[2:], self.of_kind("decision")
        only = [n for n, group in enumerate(decisions) if set(paused) <= set(self.members(group))]
        async with self.outage():
            with self.pausing(paused):
                await self.hold_without_majority(only=only, groups=len(decisions))
