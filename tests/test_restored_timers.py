"""A restored cluster has a new id, and still fires the timers that fell due meanwhile."""

import subprocess
import time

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
