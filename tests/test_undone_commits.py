"""docs/backup.md's replay of the commits that a restore has undone."""

import json
import re
import subprocess

from harness import BINARY, PATIENCE, dev, orders, payments, seats
from ledgerline import Client


def buy(client, buyer, seat):
    def body(txn):
        assert txn.read(seats.get("gala", seat)) is None
        txn.write(seats.put("gala", seat, buyer), payments.transfer(buyer, "gala", 100))
        txn.write(orders.put(buyer, seat, {"paid": 100}))

    client.transact(body)


def refund(client, buyer, seat):
    def body(txn):
        txn.read(seats.get("gala", seat))
        txn.read(orders.get(buyer, seat))
        txn.write(seats.delete("gala", seat), payments.transfer("gala", buyer, 100))

    client.transact(body)


def note_the_takings(txn):
    txn.write(seats.put("report", "takings", str(txn.read(payments.balance("gala")))))


def test_a_replay_without_the_bad_commit_sells_no_seat_twice(cluster, client, tmp_path):
    backup = [BINARY, "backup", "--to", tmp_path / "archive"]
    client.commit(*(payments.open(it, overdraft=True) for it in ["ann", "bob", "gala"]))
    buy(client, "ann", "1")
    instant = re.search("up to (\\w+)", subprocess.check_output(backup, env=cluster.env, text=True))
    client.commit(seats.delete("gala", "1"))
    buy(client, "bob", "1")
    buy(client, "ann", "2")
    refund(client, "ann", "2")
    buy(client, "bob", "2")
    client.transact(note_the_takings)
    subprocess.run(backup, env=cluster.env, check=True)

    with dev(tmp_path / "new", "--restore-from", backup[-1], "--at", instant[1]) as new:
        _, *good = (tmp_path / "new/undone.jsonl").read_text().splitlines()
        bodies = (re.sub(r"^[^[]*", '{"ops":', line) for line in good)
        send = [BINARY, "send", "-"]
        exits = [subprocess.run(send, input=it, text=True, env=new.env).returncode for it in bodies]
        assert exits == [3, 0, 0, 0, 1]
        assert json.loads(good[-1])["unchecked"] == ["payments/gala/"]
        with Client(new.urls, timeout=PATIENCE) as restored:
            owners = {it["key"]: it["value"] for it in restored.scan(seats.rows())}
        assert owners == {"1": "ann", "2": "bob"}
