"""Release 0.4 let a claim give an order a name that `serde_json` reserves. It stays an object."""

import json
import os
import shutil
import subprocess
import sys

import pytest

import mirror_to_postgres
from databases import connect, database
from harness import BINARY, ROOT, dev, eventually, running, tool
from saved.check import reopen, unpack
from saved.shop import Shop, doc


@pytest.fixture
def expected(tmp_path):
    tool("xz")
    yield unpack(ROOT / "testing/saved/reserved-name.tar.xz", tmp_path)
    shutil.rmtree(tmp_path / "data")


@pytest.fixture
def saved(expected, tmp_path):
    with reopen(BINARY.resolve(), tmp_path, expected, has_rebooted=True) as cluster:
        cluster.start(cluster.urls)
        cluster.wait_until_sound()
        yield cluster


def printed(env, *words):
    return list(map(json.loads, subprocess.check_output([BINARY, *words], env=env).splitlines()))


def bodies(rows):
    return {it["key"]: it["body"] for it in rows if "body" in it}


def written(transactions):
    return bodies(op for it in transactions for op in it["ops"])


def restored(archive, directory, *options):
    with dev(directory, "--restore-from", archive, *options) as new:
        return bodies(printed(new.env, "export", "orders"))


def test_the_cluster_reads_exports_and_backs_up_such_orders(saved, expected, tmp_path):
    orders, shop = expected["orders"], Shop(saved, None)
    env = {"LEDGERLINE_CLUSTER": str(saved.file)}
    found = shop.read([doc("get", "gala", key) for key in orders])
    assert [row["body"] for (row,) in found] == list(orders.values())
    assert written(shop.ask("GET", "/v1/changes")["transactions"]) == orders
    assert written(printed(env, "changes")) == orders
    assert bodies(printed(env, "export", "orders")) == orders
    (page,) = printed(env, "read", "orders", "gala", "--json")[0]["results"]
    assert bodies(page["items"]) == orders

    shop.commit([doc("patch", "gala", "put", body={"paid": True})])
    orders["put"]["paid"] = True
    (paid,) = shop.read(
        [{"op": "doc.scan", "store": "orders", "partition": "gala", "where": {"paid": True}}]
    )
    assert bodies(paid) == {"put": orders["put"]}
    saved.command("backup", "--to=afresh")
    assert restored(tmp_path / "afresh", tmp_path / "new") == orders


@pytest.mark.parametrize("source", ["the stores", "the feed"])
def test_the_mirror_copies_such_orders(saved, expected, source):
    def mirrored():
        return dict(db.execute("SELECT key, body FROM orders"))

    script = ROOT / "sdk/python/examples/mirror_to_postgres.py"
    env = os.environ | {"LEDGERLINE_URLS": saved.urls["coordinator-0"]}
    with database() as postgres, connect(postgres.dsn) as db:
        db.execute(mirror_to_postgres.TABLES)
        if source == "the feed":
            db.execute("INSERT INTO mirrored VALUES (%s)", ["0" * 16])
        with running([sys.executable, script, postgres.dsn], env=env):
            eventually("the orders", lambda: len(mirrored()) == len(expected["orders"]))
        assert mirrored() == expected["orders"]


def test_the_archive_restores_such_orders_or_lists_them_as_undone(expected, tmp_path):
    orders, archive = expected["orders"], tmp_path / "archive"
    assert restored(archive, tmp_path / "whole") == orders
    replaying = ["--from", archive, "--without", "bases/000001", "--dir", tmp_path / "replayed"]
    subprocess.run([BINARY, "restore", *replaying], check=True)
    with dev(tmp_path / "replayed") as replayed:
        assert bodies(printed(replayed.env, "export", "orders")) == orders
    kept = restored(archive, tmp_path / "early", "--at", expected["instant"])
    assert kept == {"in the base": orders.pop("in the base")}
    undone = (tmp_path / "early/undone.jsonl").read_text().splitlines()
    assert written(map(json.loads, undone)) == orders
