"""A restored cluster has a new id, and still fires the timers that fell due meanwhile."""

import json
import subprocess
import time

import httpx

from harness import PATIENCE, dev, eventually, payments, seats
from ledgerline import Client

CARTS = [f"buyer-{n}" for n in range(60)]
SECONDS = 20


def test_a_restored_cluster_fires_what_is_overdue_and_nothing_that_had_ended(tmp_path):
    place = str(tmp_path / "archive")
    lapsed, paid, open_ = CARTS[:20], CARTS[20:40], CARTS[40:]

    def timers(carts, seconds):
        undo = payments.transfer("bank", "gala", 1)
        return [
            seats.set_timer(it, "t", undo, seats.add(it, "n", 1), seconds=seconds) for it in carts
        ]

    def firings(client):
        return [
            it.value if it else 0 for it in client.read_all(*(seats.get(it, "n") for it in CARTS))
        ]

    with dev(tmp_path / "old", "--archive", place) as old, Client(old.urls, timeout=PATIENCE) as it:
        it.commit(payments.open("bank", overdraft=True), payments.open("gala"), *timers(lapsed, 0))
        eventually("the first lapses", lambda: it.read(payments.balance("gala")) == 20)
        it.commit(*timers(paid + open_, SECONDS))
        due = time.monotonic() + SECONDS
        last = it.commit(*(seats.cancel_timer(cart, "t") for cart in paid))
        subprocess.run(["ledgerline", "backup", "--to", place], env=old.env, check=True)
    time.sleep(max(0, due - time.monotonic()))
    restoring = ["--restore-from", place, "--at", last.timestamp]
    with dev(tmp_path / "new", *restoring) as new, Client(new.urls, timeout=PATIENCE) as it:
        eventually(
            "the overdue timers",
            lambda: not any(it.read_all(*(seats.timer(cart, "t") for cart in CARTS))),
        )
        assert firings(it) == [1] * 20 + [0] * 20 + [1] * 20
        assert it.read(payments.balance("gala")) == 40


def test_a_cart_that_was_paid_after_the_instant_keeps_its_seat_and_can_be_paid_again(tmp_path):
    place, carts = str(tmp_path / "archive"), ["paid", "lapsed", "used again"]

    def cart(name, seconds):
        lapse = seats.set_timer(name, "t", seats.delete(name, "seat"), seconds=seconds)
        return seats.put(name, "seat", "held"), lapse

    def held(client):
        return [name for name in carts if client.read(seats.get(name, "seat"))]

    with dev(tmp_path / "old", "--archive", place) as old, Client(old.urls, timeout=PATIENCE) as it:
        it.commit(payments.open("ann", overdraft=True), payments.open("gala"))
        instant = it.commit(*cart("paid", 8), *cart("lapsed", 8), *cart("used again", 0))
        it.commit(seats.cancel_timer("paid", "t"), payments.transfer("ann", "gala", 45))
        eventually("a lapse", lambda: "used again" not in held(it))
        it.commit(*cart("used again", 900))
        it.commit(seats.cancel_timer("used again", "t"))
        subprocess.run(["ledgerline", "backup", "--to", place], env=old.env, check=True)
    restoring = ["--restore-from", place, "--at", instant.timestamp]
    with dev(tmp_path / "new", *restoring) as new, Client(new.urls, timeout=PATIENCE) as it:
        eventually("the unpaid carts to lapse", lambda: set(held(it)) <= {"paid"})
        undone = (tmp_path / "new/undone.jsonl").read_text().splitlines()
        (again,) = ({"ops": json.loads(line)["ops"]} for line in undone if "gala" in line)
        answer = httpx.post(f"{new.urls[0]}/v1/transactions", json=again, timeout=PATIENCE)
        assert answer.is_success, answer.text
        assert (held(it), it.read(payments.balance("gala"))) == (["paid"], 45)
        assert not it.read(seats.timer("paid", "t"))
