#!/usr/bin/env python3
"""Clients that work at the API's limits, beside the usual ones and under the same faults.

They have a process, keys and a record of their own, so that their megabytes delay nobody else's
clock. They go on until the standard input closes, and the last line printed is their verdicts.
"""

import asyncio
import json
import random
import re
import sys
from pathlib import Path

from client import Client, final_outcome, new_id
from history import History
from limit_checkers import judge
from workload import Workload, doc, kv, ledger, transfer

FANS = [f"fan-{n}" for n in range(50)]
STOCK = 400
HOLDS_AT_ONCE = 2000
HEAVY = "heavy"  # A partition, and so one shard, of documents that are nearly as large as may be.
HEAVY_BYTES = 250_000  # 16 of them are under 4 MiB, 33 under 8 MiB and 67 under 16 MiB.
HEAVY_COUNT = 68
PATIENT_MS = 5000


class LimitWorkload(Workload):
    def __init__(self, client, urls, rng):
        self.client, self.urls, self.rng = client, urls, rng
        self.partitions, self.unsettled, self.settled = set(), set(), []
        self.accounts, self.stopping = ["mint", "gate", *FANS], False

    def anywhere(self):
        """These clients are not told which coordinators are harmed."""
        return self.rng.choice(self.urls)

    somewhere_unharmed = anywhere

    async def send(self, ops, role=None, **fields):
        """One transaction, pursued to its outcome, which is returned."""
        self.note_partitions(ops)
        request = {"id": new_id(), "timeout_ms": PATIENT_MS, "ops": ops, **fields}
        self.unsettled.add(request["id"])
        call = await self.client.commit(self.anywhere(), request, role=role)
        if not final_outcome(call):
            call = await self.pursue(request["id"])
        if final_outcome(call):
            self.unsettled.remove(request["id"])
        return call["answer"]

    async def insist_on(self, ops):
        while (await self.send(ops)).get("outcome") != "committed" and not self.stopping:
            await asyncio.sleep(0.1)

    async def fetch(self, reads, snapshot=None, **notes):
        call = await self.client.read(self.anywhere(), reads, snapshot, PATIENT_MS, **notes)
        return call["answer"] if call["status"] == 200 else await asyncio.sleep(0.1)

    async def set_up(self):
        ops = [ledger("open", "mint", overdraft=True), ledger("open", "gate")]
        ops += [op for fan in FANS for op in (ledger("open", fan), transfer("mint", fan, 10**9))]
        await self.insist_on(ops)
        for first in range(0, HEAVY_COUNT, 4):
            body = {"pad": "x" * HEAVY_BYTES}
            await self.insist_on(
                [doc("put", HEAVY, f"{first + n:02}", body=body) for n in range(4)]
            )

    async def repeat(self, visit, pause_s):
        while not self.stopping:
            await visit()
            await asyncio.sleep(pause_s)

    def row(self, store, shelf, key, size):
        if store is kv:
            return kv("put", shelf, key, value=new_id()[-6:] + "x" * size)
        return doc("put", shelf, key, body={"lot": self.rng.randrange(3), "pad": "x" * size})

    async def churn_a_shelf(self):
        """A partition a little larger than a page. Buyers scan it and commit on what they saw,
        while over a page of keys comes and goes before their rows, and rows change at its end."""
        rng, shelf = self.rng, f"shelf-{new_id()[-12:]}"
        store, size = rng.choice([kv, doc]), rng.choice([4000, 16_000])
        keys = [f"row-{n:04}" for n in range(2**20 // size + rng.choice([-4, 1, 8]))]
        await self.insist_on([self.row(store, shelf, key, size) for key in keys])

        async def come_and_go(count):
            holds = [f"hold-{new_id()[-12:]}".ljust(480, "-") for _ in range(count)]
            await self.insist_on([self.row(store, shelf, key, 0) for key in holds])
            await self.insist_on([store("delete", shelf, key) for key in holds])

        async def disturb(page):
            """Changes a row that is just inside the page, or just beyond it."""
            edge = page["next"] or keys[-1]
            index = sum(key < edge for key in keys) + rng.choice([-1, 0, 0, 1, 1, 2, 3])
            key = keys[max(0, min(index, len(keys) - 1))] + rng.choice(["", "", "+"])
            change = self.row(store, shelf, key, rng.choice([0, size, size]))
            await self.send([rng.choice([change, store("delete", shelf, key)])])

        async def buy(holds):
            scan = store("scan", shelf, limit=rng.choice([1, 2, 10_000, 10_000]))
            scan |= {"after": rng.choice(keys[-4:])} if rng.random() < 0.3 else {}
            if store is doc and rng.random() < 0.6:
                scan["where"] = {"lot": rng.choice([0, 1, 9])}
            if not (seen := await self.fetch([scan])):
                return
            page, snapshot = seen["results"][0], seen["snapshot"]
            if holds:
                await come_and_go(holds)
            if rng.random() < 0.4:
                await disturb(page)
            sale = [kv("put", f"{shelf}-sold", new_id(), value="x")]
            racers = [
                self.send(sale, snapshot=snapshot, reads=[scan]),
                self.fetch([scan], snapshot),
            ]
            await asyncio.gather(*(disturb(page) for _ in range(rng.choice([0, 1, 2]))), *racers)

        for holds in (0, 25, HOLDS_AT_ONCE + 100, 0):
            await asyncio.gather(buy(holds), buy(0))

    async def sell_out(self):
        """A counter runs out under a rush, refunds reopen it, and people watch or depend on it."""
        rng, sale = self.rng, f"sale-{new_id()[-12:]}"
        await self.insist_on([kv("add", sale, "left", delta=STOCK)])
        watch = [kv("get", sale, "left"), ledger("balance", "gate")]

        async def buyer():
            for _ in range(10):
                count, fan, fields = rng.choice([1, 1, 2, 4, -1]), rng.choice(FANS), {}
                pay = transfer(fan, "gate", count) if count > 0 else transfer("mint", fan, 1)
                ops = [kv("add", sale, "left", delta=-count, min=0), pay]
                if rng.random() < 0.3 and (seen := await self.fetch(watch)):
                    if rng.random() < 0.5:
                        await self.fetch(watch[: rng.choice([1, 2])], seen["snapshot"])
                    else:
                        fields = {"snapshot": seen["snapshot"], "reads": watch[:1]}
                        fields |= {"conditions_first": rng.random() < 0.5}
                await self.send(ops, **fields)

        await asyncio.gather(*(buyer() for _ in range(40)))

    async def go_large(self):
        """Requests just under a limit, which may not be refused for it, and just over it."""
        rng, keys = self.rng, [f"{n:02}" for n in range(HEAVY_COUNT)]
        role, extra = rng.choice([("under", 0), ("over", 1)])
        mark = kv("put", "large", "mark", value=new_id())
        gets, case = [doc("get", HEAVY, key) for key in keys], rng.randrange(6)
        if case == 0:
            patches = [doc("patch", HEAVY, key, body={"n": rng.randrange(99)}) for key in keys]
            await self.send([mark, *patches[: 33 + extra]], role)
        elif case == 1:
            checks = [doc("check", HEAVY, key, "present") for key in keys]
            await self.send([mark, *checks[: 67 + extra]], role)
        elif case == 2 and (seen := await self.fetch([])):
            await self.send([mark], role, snapshot=seen["snapshot"], reads=gets[: 67 + extra])
        elif case == 3:
            await self.fetch(gets[: 16 + extra], role=role)
        elif case == 4:  # Each page examines five documents, and returns none.
            await self.fetch([doc("scan", HEAVY, where={"n": "none"})] * (13 + extra), role=role)
        else:
            block = f"block-of-{new_id()[-12:]}"
            ops = [kv("put", block, f"{n:04}", "absent", value="x") for n in range(2040)]
            ops += [doc("put", block, f"{n:04}", body=n) for n in range(2040)]
            ops += [transfer(fan, "gate", 1) for fan in rng.sample(FANS, 15)]
            ops.append(kv("check", block, "0000", rng.choice(["present", "present", "absent"])))
            ends = [kv("get", block, "0000"), kv("get", block, "2039"), doc("get", block, "2039")]
            await asyncio.gather(self.send(ops, "under"), *(self.fetch(ends) for _ in range(3)))

    async def reuse_an_id(self):
        """Two contents that barely differ race under one id, and are then both sent again."""
        txn_id = new_id()
        put = doc("put", "rivals", txn_id, body={"n": 1})
        check = kv("check", "void", "x", "absent")
        one = {"ops": [put, check]}
        other = self.rng.choice(
            [
                {"ops": [put | {"body": {"n": 1.0}}, check]},
                {"ops": [put | {"body": {"n": "1"}}, check]},
                {"ops": [put | {"body": {"n": 1, "m": None}}, check]},
                {"ops": [put | {"body": {"n": 2}}, check | {"key": "y"}]},
                {"ops": [check, put]},
                {"ops": [put, check, check]},
                {"ops": [put | {"op": "doc.patch"}, check]},
                {"ops": [put | {"if": "absent"}, check]},
                {"ops": [put, check | {"partition": "voi", "key": "dx"}]},
            ]
        )
        bodies = [
            json.dumps(next(op["body"] for op in content["ops"] if "body" in op), sort_keys=True)
            for content in (one, other)
        ]

        async def send(side):
            request = {"id": txn_id, "timeout_ms": self.rng.choice([5, 1000]), **(one, other)[side]}
            reply = await self.client.http(
                self.anywhere(), "POST", "/v1/transactions", request, 1.4
            )
            return side, *reply

        replies = await asyncio.gather(*map(send, self.rng.sample([0, 1], 2)))
        await asyncio.sleep(self.rng.choice([0, 0, 2]))
        replies += await asyncio.gather(send(0), send(1))
        outcome = await self.until_answered(f"/v1/transactions/{txn_id}/resolve?timeout_ms=500")
        read = {"reads": [doc("get", "rivals", txn_id)], "timeout_ms": 500}
        stored = (await self.until_answered("/v1/reads", read))["results"][0]["body"]
        stored = stored and json.dumps(stored, sort_keys=True)
        self.client.mark("rivals", replies=replies, outcome=outcome, bodies=bodies, stored=stored)

    async def until_answered(self, path, body=None):
        while (reply := await self.client.http(self.anywhere(), "POST", path, body))[0] != 200:
            await asyncio.sleep(0.15)
        return reply[1]

    async def read_everything(self):
        """Page by page, since a hundred of these partitions would be over the limit on one read."""
        reads = [{"kv": kv, "doc": doc}[k]("scan", p, limit=10_000) for k, p in self.partitions]
        reads += [ledger("balance", account) for account in self.accounts]
        while reads:
            if seen := await self.fetch(reads[-1:], last=True):
                read, (result,) = reads.pop(), seen["results"]
                reads += [read | {"after": result["next"]}] if result.get("next") else []


async def exercise(workload):
    await workload.set_up()
    print("running", flush=True)
    load = asyncio.gather(
        workload.repeat(workload.churn_a_shelf, 1),
        workload.repeat(workload.sell_out, 1),
        workload.repeat(workload.go_large, 1),
        *(workload.repeat(workload.reuse_an_id, 0.05) for _ in range(8)),
    )
    await asyncio.to_thread(sys.stdin.read)
    workload.stopping = True
    await load
    await workload.settle_the_rest()
    await workload.read_everything()


def main(directory, seed):
    """`directory` is that of `ledgerline dev`. If a record is there already, it is judged again."""
    path, keys = directory / "limits.jsonl", directory / "keys"
    if not path.exists():
        nodes = json.loads((directory / "nodes.json").read_text())
        urls = [node["http"] for node in nodes if node["role"] == "coordinator"]
        secrets = (
            (keys / "ca.crt", (keys / "root.token").read_text().strip()) if keys.exists() else ()
        )
        with path.open("w") as record:
            client = Client(record, *secrets)
            asyncio.run(exercise(LimitWorkload(client, urls, random.Random(f"limits {seed}"))))
    kept = re.search(r"versions_s = (\d+)", (directory / "cluster.toml").read_text())
    retention = {"kind": "retention", "seconds": int(kept[1])}
    with path.open() as record:
        print(json.dumps(judge(History([retention, *map(json.loads, record)]))))


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
