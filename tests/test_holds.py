"""A hold that moves no money does not stop with the payments store."""

import re
import subprocess

from harness import BINARY, PATIENCE, dev, eventually, orders, seats
from ledgerline import ABSENT, Client


def hold(order, seconds):
    lapse = seats.delete("gala", order), orders.patch("ann", order, {"state": "lapsed"})
    return (
        seats.put("gala", order, "held", if_=ABSENT),
        orders.put("ann", order, {"state": "held"}),
        seats.set_timer("ann", order, *lapse, seconds=seconds),
    )


def holds_go_on_without(store, cluster, client):
    """The hold called "open" is confirmed, and then its name is used again."""
    with cluster.paused(*(name for name in cluster.nodes if name.startswith(store))):
        client.commit(seats.cancel_timer("ann", "open"), seats.delete("gala", "open"))
        client.commit(*hold("open", 0))
        eventually("the lapse", lambda: not client.read(seats.get("gala", "open")))
        assert client.read(orders.get("ann", "open")).value == {"state": "lapsed"}
        client.commit(*hold("open", 600))


def test_holds_go_on_while_payments_is_frozen_and_do_so_after_a_restore(tmp_path):
    place = str(tmp_path / "archive")
    with dev(tmp_path / "old") as old, Client(old.urls, timeout=PATIENCE) as client:
        client.commit(*hold("open", 600))
        holds_go_on_without("payments", old, client)
        subprocess.run([BINARY, "backup", "--to", place], env=old.env, check=True)
    with dev(tmp_path / "new", "--restore-from", place) as new:
        with Client(new.urls, timeout=PATIENCE) as client:
            holds_go_on_without("payments", new, client)


def test_a_restore_overrules_the_new_files_registrars(cluster, client, tmp_path):
    def run(*words):
        subprocess.run([BINARY, *words], env=cluster.env, cwd=tmp_path, check=True)

    client.commit(*hold("open", 600))
    run("backup", "--to", "archive")
    stores = ["seats:kv:1", "payments:ledger:1", "orders:documents:1", "albums:documents:1"]
    run("init", "--hosts", "a,b,c", *(f"--store={it}" for it in stores))

    def registrars():
        return re.search(r"(?m)^registrars = (.*)", (tmp_path / "cluster.toml").read_text())[1]

    assert registrars() == '["albums", "orders"]'
    run("restore", "--from", "archive", "--into", "cluster.toml")
    assert registrars() == '["orders", "seats"]'
