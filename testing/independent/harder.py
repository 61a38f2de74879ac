"""More load, aimed at stores that vote from memory and run their commits again after a failure."""

import asyncio
import base64
import os
import time
from collections import Counter, defaultdict

from client import final_outcome, new_id
from cluster import PATIENCE_S, Stuck
from workload import BUYERS, POOR, SCRATCH, Workload, doc, kv, ledger, transfer

PARTITIONS_FOR_EACH_SHARD = 10  # So that hashing leaves a shard out once in 20,000 times.
VAULTS = ["vault-0", "vault-1"]


class HarderWorkload(Workload):
    def __init__(self, cluster, rng, groups):
        super().__init__(cluster, rng)
        shards = sum(group["kind"] == "shard" for group in groups)
        self.wide = [f"wide-{n}" for n in range(PARTITIONS_FOR_EACH_SHARD * -(-shards // 3))]
        self.accounts += self.wide + VAULTS
        self.mix |= {self.churn: 10, self.swap: 3, self.decide_and_fail: 5, self.look_back: 1}
        self.old_snapshots = []
        self.groups, self.shards_found = groups, defaultdict(list)
        self.wide_sent, self.wide_committed = asyncio.Event(), asyncio.Event()

    async def set_up(self):
        await super().set_up()
        await self.must_commit([ledger("open", name, overdraft=True) for name in self.wide])
        await self.must_commit([ledger("open", name, overdraft=True) for name in VAULTS])
        finding = asyncio.gather(self.find_shards("seats", kv), self.find_shards("orders", doc))
        await self.cluster.patiently(finding, "no shard counts a read")

    async def reads_served(self, shards):
        """By shard, from the counters of its replicas."""
        replicas = [(group["name"], name) for group in shards for name in group["members"]]
        counters = (self.cluster.counters(self.cluster.nodes[name]) for _, name in replicas)
        served = Counter()
        for (shard, _), totals in zip(replicas, await asyncio.gather(*counters)):
            served[shard] += totals["shard_reads"]
        return served

    async def find_shards(self, store, op):
        """Finds a partition in each shard. The hash is not public, so it reads one at a time on
        the idle cluster and sees which shard counts the read."""
        shards = [group for group in self.groups if group["name"].startswith(f"{store}-")]
        missing = {group["name"] for group in shards}
        await self.reads_served(shards)  # The first call may be slow, and so miss a node.
        before = await self.reads_served(shards)
        for name in self.wide:
            request = {"reads": [op("get", name, "x")], "timeout_ms": 5000}
            await self.client.http(
                self.cluster.coordinators[0].url, "POST", "/v1/reads", request, 6
            )
            while not (counted := await self.reads_served(shards) - before):
                await asyncio.sleep(0.01)
            before += counted
            if len(counted) == 1 and (found := missing & counted.keys()):
                self.shards_found[store, name] += found
                missing -= found
            if not missing:
                return
        raise Stuck(f"no partition was found in {sorted(missing)}")

    async def write_everywhere(self):
        """Always the same keys, in every shard. It commits only if all serve and have let go."""
        pairs = list(zip(self.wide[::2], self.wide[1::2]))
        while not self.stopping:
            ops = [kv("add", name, "n", delta=1) for name in self.wide]
            ops += [doc("patch", name, "n", body={"at": time.monotonic_ns()}) for name in self.wide]
            ops += [transfer(payer, payee, 1) for payer, payee in pairs]
            self.wide_sent.set()
            if await self.commit_steadily(ops, role="wide"):
                self.wide_committed.set()
            await asyncio.sleep(0.25)

    async def read_everywhere(self):
        reads = [doc("get", name, "n") for name in self.wide]
        reads += [kv("get", name, "n") for name in self.wide]
        reads += [ledger("balance", name) for name in self.wide]
        while not self.stopping:
            call = await self.client.read(self.anywhere(), reads, role="wide")
            if call["status"] == 200:
                self.old_snapshots.append(call["answer"]["snapshot"])
            await asyncio.sleep(self.rng.random() * 0.6)

    async def insist(self):
        """Clients that never resolve, but send one id until it has an outcome. Some ids are old
        from the start."""

        async def send():
            ops = [kv("add", "counters", "insisted", delta=1)]
            ops.append(transfer(rng.choice(BUYERS), "bank", 1))
            request = {"id": new_id(rng.choice([0, 0, 2, 3600])), "timeout_ms": 500, "ops": ops}
            self.note_partitions(ops)
            self.unsettled.add(request["id"])
            deadline = time.monotonic() + PATIENCE_S
            while time.monotonic() < deadline:
                call = await self.client.commit(
                    self.somewhere_unharmed(), request, role="insistent"
                )
                if final_outcome(call):
                    return self.unsettled.remove(request["id"])
                await asyncio.sleep(0.15)

        rng = self.rng
        async with asyncio.TaskGroup() as clients:
            while not self.stopping:
                clients.create_task(send())
                await asyncio.sleep(0.1)

    async def overflow(self, rng):
        """Racing changes of a counter and of two balances, a few of which together pass 64 bits."""

        def change():
            amount = rng.choice([2**61, 2**62, 2**62 - 1, 2**63 - 1])
            add = kv("add", "brim", "n", delta=rng.choice([amount, -amount]))
            return rng.sample([add, transfer(*rng.sample(VAULTS, 2), amount)], rng.choice([1, 2]))

        while not self.stopping:
            await asyncio.gather(*(self.commit_steadily(change()) for _ in range(4)))
            await asyncio.sleep(0.2)

    async def churn(self):
        """Changes that do not commute, on a few hot keys: a replay out of order would show."""
        rng, mark = self.rng, new_id()[-17:]
        counter, paper = rng.choice("abc"), rng.choice("abc")
        on_counter = [kv("add", SCRATCH, counter, delta=rng.randint(1, 9), max=60)] * 6
        on_counter += [kv("add", SCRATCH, counter, delta=-rng.randint(1, 9), min=0)] * 4
        on_counter += [kv("delete", SCRATCH, counter)] * 3 + [
            kv("put", SCRATCH, counter, value=mark)
        ]
        patch = {"by": mark, rng.choice("xyz"): rng.choice([None, mark, {rng.choice("pq"): mark}])}
        on_paper = [doc("patch", SCRATCH, paper, body=patch)] * 12 + [doc("delete", SCRATCH, paper)]
        ops = [rng.choice(on_counter), rng.choice(on_paper)]
        await self.commit(rng.sample(ops, rng.choice([1, 2])))

    async def swap(self):
        """Compares a version and sets."""
        key = self.rng.choice("abc")
        reads = [doc("get", SCRATCH, key), kv("scan", SCRATCH), doc("scan", SCRATCH)]
        call = await self.client.read(self.anywhere(), reads)
        if call["status"] == 200 and (version := call["answer"]["results"][0]["version"]):
            await self.commit(
                [doc("patch", SCRATCH, key, {"version": version}, body={"v": version})]
            )

    async def decide_and_fail(self):
        """An interactive transaction whose reads may change and whose operation may fail, in the
        same shard or another. If both happen, it must be told `conflict`."""
        key, payer = self.rng.choice("abcd"), self.rng.choice(POOR)
        reads = [self.rng.choice([kv, doc])("get", "twins", key), ledger("balance", payer)]
        reads = self.rng.sample(reads, self.rng.choice([1, 2]))
        call = await self.client.read(self.anywhere(), reads)
        if call["status"] != 200:
            return
        await asyncio.sleep(self.rng.choice([0, 0, 0.05, 0.3]))
        payee = self.rng.choice([account for account in POOR if account != payer])
        failing = kv("check", "void", "x", "present"), doc("check", "void", "x", "present")
        op = self.rng.choice([*failing, *[transfer(payer, payee, self.rng.randint(1, 30))] * 2])
        await self.commit([op], snapshot=call["answer"]["snapshot"], reads=reads)

    async def look_back(self):
        """Reads, or commits, at a snapshot of any age since the run began."""
        if not self.old_snapshots:
            return
        snapshot = self.rng.choice(self.old_snapshots)
        reads = [
            self.rng.choice([kv("get", "void", "x"), kv("scan", "twins"), doc("scan", SCRATCH)])
        ]
        if self.rng.random() < 0.5:
            await self.client.read(self.anywhere(), reads, snapshot)
        else:
            ops = [kv("add", "counters", "late", delta=1)]
            await self.commit(ops, snapshot=snapshot, reads=reads)

    async def send_ballast(self, mebibytes):
        """Fills the logs with random bytes, on keys that nothing reads. It is not recorded."""

        async def send():
            noise = base64.b64encode(os.urandom(96 * 1024)).decode()
            ops = [kv("put", "ballast", new_id(), value=noise) for _ in range(4)]
            ops += [doc("put", "ballast", new_id(), body=noise) for _ in range(4)]
            url, request = self.somewhere_unharmed(), {"ops": ops, "timeout_ms": 2000}
            await self.client.http(url, "POST", "/v1/transactions", request, wait_s=2.5)

        for _ in range(mebibytes // 2):
            await asyncio.gather(send(), send())
