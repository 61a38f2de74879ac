"""What the clients do: an on-sale, with refunds, transfers, counters and doomed writes."""

import asyncio
import json
import time
from collections import deque
from itertools import cycle

from client import final_outcome, new_id
from cluster import PATIENCE_S, Stuck

BUYERS = [f"buyer-{n}" for n in range(400)]
EVENTS = [f"event-{n}" for n in range(4)]
POOR = [f"poor-{n}" for n in range(6)]
POOR_FUNDS = 20
SEATS_IN_BLOCK = 60
BLOCK_LASTS_S = 0.4
MOST_VISITS_AT_ONCE = 400
LOCKS_LISTED = 30
MOST_LOCKS_LISTED = 1000  # The API's limit.
CANARY = "canary"  # A partition that only invalid or forbidden requests try to write.
SCRATCH = "scratch"  # A partition whose counters are also overwritten and deleted.


def kv(op, partition, key=None, condition=None, **fields):
    fields |= {"key": key} if key else {}
    fields |= {"if": condition} if condition else {}
    return {"op": f"kv.{op}", "store": "seats", "partition": partition, **fields}


def doc(op, *arguments, **fields):
    return kv(op, *arguments, **fields) | {"op": f"doc.{op}", "store": "orders"}


def ledger(op, account, **fields):
    return {"op": f"ledger.{op}", "store": "payments", "account": account, **fields}


def transfer(payer, payee, amount, memo=""):
    fields = {"from": payer, "to": payee, "amount": amount, "memo": memo}
    return {"op": "ledger.transfer", "store": "payments", **fields}


class Workload:
    def __init__(self, cluster, rng):
        self.cluster, self.client, self.rng = cluster, cluster.client, rng
        self.partitions = {("kv", CANARY)}
        self.unsettled, self.settled = set(), []
        self.sales, self.snapshots = deque(maxlen=200), deque(maxlen=2000)
        self.stopping = False
        self.accounts = ["bank", "nobody", *BUYERS, *EVENTS, *POOR]
        self.mix = {
            self.checkout: 34,
            self.refund: 4,
            self.move_money: 8,
            self.count: 10,
            self.admit: 4,
            self.overwrite: 8,
            self.go_on_call: 3,
            self.look: 18,
            self.ask_again: 11,
        }

    def anywhere(self):
        """Mostly an unharmed coordinator, but often enough one that is paused or cut off."""
        if self.rng.random() < 0.15:
            return self.rng.choice(self.cluster.coordinators).url
        return self.somewhere_unharmed()

    def somewhere_unharmed(self):
        return self.rng.choice(self.cluster.unharmed_urls())

    def block(self):
        return f"block-{int(time.monotonic() / BLOCK_LASTS_S)}"

    async def set_up(self):
        ops = [ledger("open", "bank", overdraft=True)]
        ops += [ledger("open", account) for account in BUYERS + EVENTS + POOR]
        ops += [transfer("bank", buyer, 10**6) for buyer in BUYERS]
        ops += [transfer("bank", account, POOR_FUNDS) for account in POOR]
        await self.must_commit(ops)

    async def must_commit(self, ops):
        request = {"id": new_id(), "timeout_ms": 20_000, "ops": ops}
        call = await self.client.commit(self.anywhere(), request, pursued=False)
        if final_outcome(call) != "committed":
            raise Stuck(f"could not open the accounts: {call['answer']}")

    async def run(self, rate):
        """Starts `rate` visits a second, unless too many are under way, until `stopping`."""
        visits, due = set(), time.monotonic()
        async with asyncio.TaskGroup() as group:
            while not self.stopping:
                await asyncio.sleep(0.002)
                while due < time.monotonic():
                    due += self.rng.expovariate(rate)
                    if len(visits) < MOST_VISITS_AT_ONCE:
                        (visit,) = self.rng.choices(list(self.mix), list(self.mix.values()))
                        task = group.create_task(visit())
                        visits.add(task)
                        task.add_done_callback(visits.discard)

    def note_partitions(self, ops):
        for op in ops:
            if "partition" in op:
                self.partitions.add((op["op"].split(".")[0], op["partition"]))

    def adopt(self, record):
        """Takes in another process's record, and the ids that it left without an outcome."""
        self.client.record.write(record)
        unknown = (json.loads(line) for line in record.splitlines() if '"status":409' not in line)
        self.unsettled.update(call["id"] for call in unknown if not final_outcome(call))

    async def commit_steadily(self, ops, txn_id=None, **notes):
        """Sends a transaction with no mischief of its own, and pursues the outcome."""
        self.note_partitions(ops)
        request = {"id": txn_id or new_id(), "timeout_ms": 1000, "ops": ops}
        call = await self.client.commit(self.somewhere_unharmed(), request, pursued=True, **notes)
        if not final_outcome(call):
            call = await self.pursue(request["id"])
        return final_outcome(call) == "committed"

    async def commit(self, ops, **interactive):
        """Sends a transaction. After "unknown", three in four clients pursue the outcome. The rest
        walk away, so that their locks must clear with no help."""
        self.note_partitions(ops)
        timeout_ms = self.rng.choice([10, 200] + [1000] * 8)
        request = {"id": new_id(), "timeout_ms": timeout_ms, "ops": ops, **interactive}
        pursued = self.rng.random() < 0.75
        self.unsettled.add(request["id"])
        sends = [self.client.commit(self.anywhere(), request, pursued=pursued)]
        rival = self.rng.random()
        if rival < 0.03:
            sends.append(self.client.commit(self.anywhere(), request))
        elif rival < 0.06:
            sends.append(self.cancel_soon(request["id"]))
        call = (await asyncio.gather(*sends))[0]
        if pursued and not final_outcome(call):
            call = await self.pursue(request["id"], request)
        if final_outcome(call):
            self.unsettled.remove(request["id"])
            self.settled.append((request, call["answer"].get("reason")))
        return final_outcome(call) == "committed"

    async def cancel_soon(self, txn_id):
        await asyncio.sleep(self.rng.random() * 0.01)
        await self.client.resolve(self.anywhere(), txn_id)

    async def pursue(self, txn_id, request=None):
        deadline = time.monotonic() + PATIENCE_S
        while True:
            url = self.somewhere_unharmed()
            if request and self.rng.random() < 0.4:
                call = await self.client.commit(url, request | {"timeout_ms": 500})
            else:
                call = await self.client.resolve(url, txn_id)
            if final_outcome(call) or time.monotonic() > deadline:
                return call
            await asyncio.sleep(0.15)

    async def checkout(self):
        buyer, event, order = self.rng.choice(BUYERS), self.rng.choice(EVENTS), new_id()[-17:]
        block, first = self.block(), self.rng.randrange(SEATS_IN_BLOCK)
        seats = [f"{first + n:02}" for n in range(self.rng.choice([1, 1, 2, 3]))]
        ops = [kv("put", block, seat, "absent", value=order) for seat in seats]
        ops.append(transfer(buyer, event, 10 * len(seats), order))
        ops.append(doc("put", buyer, order, "absent", body={"state": "paid", "seats": seats}))
        if await self.commit(ops):
            self.sales.append((buyer, event, order, block, seats))

    async def refund(self):
        if not self.sales:
            return
        buyer, event, order, block, seats = self.sales[-1]
        ops = [kv("delete", block, seat, {"equals": order}) for seat in seats]
        ops.append(transfer(event, buyer, 10 * len(seats), order))
        ops.append(doc("patch", buyer, order, body={"state": "refunded", "seats": None}))
        await self.commit(ops)

    async def move_money(self):
        payer, payee = self.rng.sample(POOR, 2)
        await self.commit([transfer(payer, payee, self.rng.randint(1, POOR_FUNDS))])

    def last_op(self):
        """Passes, or fails in another store than the first, which by then may have staged."""
        return self.rng.choice(
            [doc("check", "void", "x", "absent")] * 3
            + [doc("check", "void", "x", "present"), transfer("bank", "nobody", 1)]
        )

    async def count(self):
        add = kv("add", "counters", self.rng.choice("ab"), delta=self.rng.randint(-3, 9), min=-999)
        await self.commit([add, self.last_op()])

    async def admit(self):
        add = kv("add", "counters", "room", delta=self.rng.choice([-2, -1, 1, 2]), min=0, max=4)
        await self.commit([add, self.last_op()])

    async def overwrite(self):
        """Writes one mark to a key and to a document, so readers must find them equal."""
        key, mark = self.rng.choice("abcd"), new_id()[-17:]
        ops = [kv("check", "void", "x", "absent"), kv("put", "twins", key, value=mark)]
        await self.commit([*ops, doc("put", "twins", key, body=mark), self.last_op()])

    async def go_on_call(self):
        """An interactive transaction that invites write skew and phantoms across two stores."""
        rota = f"rota-{self.rng.randrange(3)}"
        reads = [kv("scan", rota), doc("scan", rota)]
        call = await self.client.read(self.anywhere(), reads)
        if call["status"] != 200:
            return
        on_call = sum(len(result["items"]) for result in call["answer"]["results"])
        store, key = self.rng.choice([kv, doc]), self.rng.choice("ab")
        content = {"value" if store is kv else "body": "on"}
        op = store("delete", rota, key) if on_call > 1 else store("put", rota, key, **content)
        await self.commit([op], snapshot=call["answer"]["snapshot"], reads=reads)

    async def look(self):
        buyer, event, _, block, _ = self.sales[-1] if self.sales else (*POOR[:2], 0, "void", 0)
        since = {"after": self.snapshots[-1]} if self.snapshots else {}
        key = self.rng.choice("abcd")
        reads = self.rng.choice(
            [
                [kv("scan", block), doc("scan", buyer), ledger("balance", buyer)],
                [ledger("balance", account) for account in POOR],
                [kv("get", "twins", key), doc("get", "twins", key), kv("scan", "counters")],
                [ledger("entries", event, limit=5, **since), ledger("balance", event)],
                [doc("scan", buyer, where={"state": "refunded"}), kv("scan", block, limit=3)],
            ]
        )
        snapshot = None
        if self.snapshots and self.rng.random() < 0.15:
            snapshot = self.rng.choice(self.snapshots)
        call = await self.client.read(self.anywhere(), reads, snapshot)
        if call["status"] == 200 and not snapshot:
            self.snapshots.append(call["answer"]["snapshot"])

    async def ask_again(self):
        """Asks about a settled id, recent or of any age, in each of the possible ways."""
        if not self.settled:
            return
        request, reason = self.rng.choice(self.rng.choice([self.settled, self.settled[-500:]]))
        url, way = self.anywhere(), self.rng.randrange(4)
        if way == 0:
            await self.client.lookup(url, request["id"])
        elif way == 1:
            await self.client.resolve(url, request["id"])
        elif way == 2 or reason == "cancelled":  # A cancelled id may never have had content.
            await self.client.commit(url, request | {"timeout_ms": 700})
        else:
            other = {"id": request["id"], "ops": [kv("put", CANARY, "reused", value="x")]}
            path, notes = "/v1/transactions", {"name": "reused id", "expected": [422]}
            await self.client.call("probe", url, "POST", path, other, 1000, **notes)

    async def watch_locks(self):
        """Every tenth list is long, since only a complete one proves that an id holds nothing."""
        for limit in cycle([LOCKS_LISTED] * 9 + [MOST_LOCKS_LISTED]):
            if self.stopping:
                return
            url, path = self.somewhere_unharmed(), f"/v1/locks?limit={limit}"
            await self.client.call("locks", url, "GET", path, None, 1000, limit=limit)
            await asyncio.sleep(0.1)

    async def settle_the_rest(self):
        await in_parallel(self.pursue(txn_id) for txn_id in self.unsettled)

    async def look_up_a_sample(self, size):
        sample = self.rng.sample(self.settled, min(size, len(self.settled)))
        await in_parallel(self.client.lookup(self.anywhere(), r["id"]) for r, _ in sample)

    async def read_everything(self):
        reads = [{"kv": kv, "doc": doc}[k]("scan", p, limit=10_000) for k, p in self.partitions]
        reads += [ledger("entries", account, limit=10_000) for account in self.accounts]
        reads += [ledger("balance", account) for account in self.accounts]
        snapshot = None
        while reads:
            batch, reads = reads[:3], reads[3:]  # Three full pages are within the limit of 4 MiB.
            call = await self.client.read(self.anywhere(), batch, snapshot, 20_000, last=True)
            if call["status"] != 200:
                raise Stuck(f"the last read failed: {call['status']} {call['answer']}")
            snapshot = call["answer"]["snapshot"]
            for read, result in zip(batch, call["answer"]["results"]):
                if result.get("next") is not None:
                    reads.append(read | {"after": result["next"]})


async def in_parallel(calls, width=32):
    async def work():
        for call in calls:
            await call

    await asyncio.gather(*(work() for _ in range(width)))
