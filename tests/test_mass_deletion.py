"""docs/backup.md's steps after a mass deletion, on the example shop under load."""

import json
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timedelta, timezone

import pytest

from harness import BINARY, PATIENCE, ROOT, dev, eventually, orders, payments, seats
from ledgerline import ABSENT, Aborted, Client
from ticket_shop import CURRENCY, Refused, Shop

BLOCK, PRICE, CART_S = "gala/A", 100, 2
BUYERS = [f"buyer-{n}" for n in range(6)]
FATES = ["paid", "lapsed", "refunded"]
SED = re.search(r"`sed '(.*?)' \|", (ROOT / "docs/backup.md").read_text())[1]


class Sale:
    """A crowd buys throughout. Beside it, each kind of holder meets each kind of second buyer."""

    def __init__(self, client):
        self.client, self.shop = client, Shop(client, "gala", PRICE, most_each=1_000)
        # The carts whose buyers believe that they have the seats.
        self.promised, self.bad, self.freed = {}, set(), set()
        self.shop.open()
        client.commit(*(payments.open(it, overdraft=True, currency=CURRENCY) for it in BUYERS))

    def buy(self, fate, *numbers, buyer=BUYERS[0]):
        with suppress(Refused):
            return self.end(self.shop.fill_cart(buyer, "A", numbers, CART_S), fate)

    def end(self, cart, fate):
        with suppress(Refused):
            if cart and fate != "lapsed":
                self.shop.pay(cart)
                self.promised[cart.order] = cart
            if cart and fate == "refunded":
                self.refund(cart)
        return cart

    def refund(self, cart):
        self.shop.refund(cart.buyer, cart.order)
        del self.promised[cart.order]

    def crowd(self, buyer, has_ended):
        dice = random.Random(buyer)
        for _ in range(12):
            numbers = map(str, dice.sample(range(100), 2))
            self.buy(dice.choice(FATES), *numbers, buyer=buyer)
            has_ended.wait(0.02)

    def delete(self, is_hit):
        keys = [it.key for it in self.client.scan(seats.scan(BLOCK)) if is_hit(it.key)]
        deletes = [seats.delete(BLOCK, it) for it in [*keys, "none"]]
        self.bad.add(self.client.commit(*deletes).id)
        self.freed.update(keys)

    def run(self):
        firsts, seconds = ["paid", "lapsed", "paid late"], [*FATES, "nobody"]
        scenes = {f"{a}, {b}": (a, b) for a in firsts for b in seconds}
        with ThreadPoolExecutor() as pool:
            has_ended = threading.Event()
            crowd = [pool.submit(self.crowd, it, has_ended) for it in BUYERS]
            fate_of = {"paid late": "lapsed"}
            carts = {it: self.buy(fate_of.get(a, a), it) for it, (a, _) in scenes.items()}
            self.buy("paid", "twice")
            returned = self.buy("paid", "returned")
            self.delete(lambda _: True)
            self.refund(returned)
            self.buy("paid", "twice")
            self.buy("paid", "between")
            self.delete(lambda key: key in ("twice", "between"))
            self.buy("paid", "slow")
            for seat, (first, second) in scenes.items():
                if second != "nobody":
                    self.buy(second, seat)
                if first == "paid late":
                    self.end(carts[seat], "paid")
            has_ended.set()
            [it.result() for it in crowd]

    def audit(self, client, told):
        """`told` are the orders that the steps have turned up, and whose buyers hear of it."""
        kept = {order: cart for order, cart in self.promised.items() if order not in told}
        owed = sorted((seat, order) for order, cart in kept.items() for seat in cart.numbers)
        assert [(it.key, it.value) for it in client.scan(seats.scan(BLOCK))] == owed
        rows = client.scan(orders.rows())
        assert {it["key"] for it in rows if it["body"]["state"] == "paid"} == kept.keys()
        balances = client.read_all(payments.balance("gala"), payments.balance(self.shop.reserve))
        assert balances == [PRICE * len(owed), 0]
        lost = [cart for order, cart in self.promised.items() if order in told]
        assert lost and all(self.freed.intersection(cart.numbers) for cart in lost)


def ops_of(line, name):
    return [op for op in json.loads(line)["ops"] if op["op"] == name]


def send(cluster, line):
    body = subprocess.check_output(["sed", SED], input=line, text=True)
    words = [BINARY, "send", "-", "--cluster", cluster.directory / "cluster.toml"]
    done = subprocess.run(words, input=body, text=True, capture_output=True)
    assert done.returncode in (0, 3), done.stderr
    return done.returncode == 0


def timers_set_in(lines, client):
    sets = [op for line in lines for op in ops_of(line, "timer.set")]
    timers = client.read_all(*(seats.timer(op["partition"], op["key"]) for op in sets))
    return [(op, timer) for op, timer in zip(sets, timers, strict=True) if timer]


def await_the_carts(lines, client):
    def have_stopped():
        far = datetime.now(timezone.utc) + timedelta(days=1_000)
        return all(it.failure or it.due > far for _, it in timers_set_in(lines, client))

    eventually("the carts", have_stopped)


def put_the_keys_back(sale, restored, undone):
    export = subprocess.check_output([BINARY, "export", "seats"], env=restored.env, text=True)
    values = {it["key"]: it["value"] for it in map(json.loads, export.splitlines())}
    deleted, told = [], set()
    for line in map(json.loads, undone):
        for op in line["ops"]:
            if op["op"] == "kv.put":
                values[op["key"]] = op["value"]
            elif op["op"] == "kv.delete":
                value = values.pop(op["key"], None)
                deleted += [(op["key"], value)] if value and line["id"] in sale.bad else []
    for seat, order in reversed(deleted):
        try:
            sale.client.commit(seats.put(BLOCK, seat, order, if_=ABSENT))
        except Aborted:
            told.add(order)
    for cart in [sale.promised[it] for it in told & sale.promised.keys()]:
        holders = sale.client.read_all(*(seats.get(BLOCK, it) for it in cart.numbers))
        sale.client.commit(
            *(seats.delete(BLOCK, it.key) for it in holders if it and it.value == cart.order),
            payments.transfer("gala", cart.buyer, cart.total),
            orders.patch(cart.buyer, cart.order, {"state": "refunded"}),
        )
    return told


def replay(sale, restored, undone):
    told = set()
    for line in undone:
        paid = ops_of(line, "doc.put")
        if json.loads(line)["id"] not in sale.bad and not send(restored, line) and paid:
            told.add(paid[0]["key"])
        # In a real sale, the lines between a cart and its payment take longer than it lasts.
        if ops_of(line, "timer.set") and '"slow"' in line:
            time.sleep(CART_S + 1)
    return told


def end_the_failed_carts(cluster, client, lines):
    await_the_carts(lines, client)
    for timer, _ in timers_set_in(lines, client):
        ops = [{"op": "timer.cancel"} | {it: timer[it] for it in ("store", "partition", "key")}]
        for op in timer["ops"]:
            seat = op["op"] == "kv.delete" and client.read(seats.get(BLOCK, op["key"]))
            if seat is False or (seat and seat.value == timer["key"]):
                ops.append(op)
        assert send(cluster, json.dumps({"ops": ops}))


def finish_the_refunds(sale, client, lines):
    refunds = {op["key"]: op["partition"] for line in lines for op in ops_of(line, "doc.patch")}
    kept = [it for it in client.scan(seats.scan(BLOCK)) if it.value in refunds]
    holders, robbed = {}, set()
    for line in lines:
        holders |= {op["key"]: op["value"] for op in ops_of(line, "kv.put")}
        freed = [holders.pop(op["key"], None) for op in ops_of(line, "kv.delete")]
        robbed.update(freed if json.loads(line)["id"] in sale.bad else [])
    assert "returned" in [it.key for it in kept] and all(it.value in robbed for it in kept)
    for order in {it.value for it in kept}:
        if client.read(orders.get(refunds[order], order)).value["state"] == "paid":
            Shop(client, "gala", PRICE).refund(refunds[order], order)
        else:
            client.commit(*(seats.delete(BLOCK, it.key) for it in kept if it.value == order))


@pytest.mark.parametrize("way", ["put the keys back", "move"])
def test_afterwards_each_seat_has_one_buyer_and_each_buyer_a_seat_or_the_money(way, tmp_path):
    place = tmp_path / "archive"
    with dev(tmp_path / "old", "--archive", place) as old, Client(old.urls, timeout=PATIENCE) as it:

        def ledgerline(*words):
            return subprocess.check_output([BINARY, *words], env=old.env, text=True).splitlines()

        sale = Sale(it)
        start = it.commit(seats.put("sale", "state", "open")).timestamp
        sale.run()
        await_the_carts(ledgerline("changes", "--after", start), it)
        ledgerline("backup", "--to", place)

        ledgerline("restore", "--from", place, "--at", start, "--dir", tmp_path / "first")
        listed = (tmp_path / "first/undone.jsonl").read_text().splitlines()
        commits = list(map(json.loads, listed))
        good = commits[[it["id"] in sale.bad for it in commits].index(True) - 1]["timestamp"]
        ledgerline(
            "restore", "--from", place, "--at", good, "--dir", tmp_path / "new", "--for-replay"
        )
        with dev(tmp_path / "new") as new, Client(new.urls, timeout=PATIENCE) as restored:
            undone = (tmp_path / "new/undone.jsonl").read_text().splitlines()
            if way == "move":
                cluster, client, told = new, restored, replay(sale, new, undone)
            else:
                cluster, client, told = old, it, put_the_keys_back(sale, new, undone)
            end_the_failed_carts(cluster, client, listed)
            finish_the_refunds(sale, client, listed)
            sale.audit(client, told)
