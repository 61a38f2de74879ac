"""How each saved cluster comes to be. A story begins with a shop that has had some sales, and ends
with every process stopped. It asserts that it has brought about what its name says."""

import base64
import itertools
import random
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from . import files
from .cluster import Json
from .shop import CARTS, Shop, doc, kv, ledger, reads_of, sale, timer, transfer

# A node's compression does not look back far enough to find the repeats. The archive's does.
NOISE = base64.b64encode(random.Random(0).randbytes(90_000)).decode()


def open_shop(shop: Shop) -> None:
    """Leaves every kind of condition and read check, and of outcome that a request can force."""
    opened = shop.commit(
        [
            kv("put", "gala", "state", value="on sale"),
            doc("put", "gala", "terms", body={"refunds": False}),
            ledger("open", account="bank", overdraft=True),
            ledger("open", account="gala"),
            kv("add", "extremes", "least", delta=-(2**63)),
            kv("add", "extremes", "most", delta=2**63 - 1),
            kv("put", "extremes", "\0 ключ", value="\0"),
        ]
    )
    shop.sell(10)
    for reason, op in {
        "condition_failed": kv("put", "gala", "state", "absent", value="off"),
        "insufficient_funds": transfer("gala", "bank", 10**15),
        "out_of_bounds": kv("add", "extremes", "most", delta=1),
        "unknown_account": transfer("bank", "nobody", 1),
        "wrong_type": kv("add", "gala", "state", delta=1),
    }.items():
        assert shop.decide([doc("put", "refused", reason, body=1), op])["reason"] == reason
    stale = [kv("get", "gala", "sold")]
    refused = [doc("put", "refused", "late", body=1)]
    assert shop.decide(refused, snapshot=opened, reads=stale)["reason"] == "conflict"
    cancelled = shop.new_request(refused)
    shop.ask("POST", f"/v1/transactions/{cancelled['id']}/resolve")
    assert shop.send(cancelled)["reason"] == "cancelled"

    reads = [
        kv("get", "gala", "state"),
        doc("get", "gala", "terms"),
        {"op": "kv.scan", "store": "seats", "partition": "gala/0", "after": "a", "limit": 5},
        {"op": "doc.scan", "store": "orders", "partition": "gala/0", "where": {"seat": "seat-0"}},
        ledger("balance", account="gala"),
        ledger("entries", account="gala"),
    ]
    ops = [
        kv("put", "gala", "state", {"version": opened}, value="on sale"),
        kv("add", "extremes", "most", {"equals": 2**63 - 1}, delta=-1),
    ]
    snapshot = shop.ask("POST", "/v1/reads", {"reads": reads})["snapshot"]
    shop.commit(ops, snapshot=snapshot, reads=reads, conditions_first=True)


def stopped(shop: Shop) -> None:
    shop.cluster.kill(shop.cluster.processes, signal.SIGTERM)


def killed(shop: Shop) -> None:
    cluster, is_over = shop.cluster, threading.Event()

    def buy() -> None:
        while not is_over.is_set():
            request = shop.new_request(sale(next(shop.sales)))
            if response := cluster.call("POST", "/v1/transactions", request, shop.token):
                shop.outcomes[request["id"]] = response.json()

    enough = len(shop.outcomes) + 60
    with ThreadPoolExecutor(16) as pool:
        buyers = [pool.submit(buy) for _ in range(16)]
        try:
            cluster.wait_for("sales", lambda: len(shop.outcomes) >= enough, pause_s=0.001)
            cluster.kill(it for it in cluster.processes if not it.startswith("coordinator"))
        finally:
            is_over.set()
        # A decision that only a minority had logged could come out either way at each opening.
        time.sleep(0.05)
        cluster.kill(cluster.processes)
    for buyer in buyers:
        buyer.result()


def secured(shop: Shop) -> None:
    """The catalog has tokens both in a checkpoint and in its log."""
    cluster = shop.cluster

    def has_checkpoint() -> bool:
        catalog = [it for name, it in cluster.replicas().items() if name.endswith("/catalog")]
        return any(it["storage"]["checkpoints"] for it in catalog)

    def overlap(calls: list[tuple[str, str, Json | None]]) -> list[Json]:
        """Each takes long to answer. They begin apart, so that each takes a frame of the log."""
        with ThreadPoolExecutor(100) as pool:
            answers = []
            for call in calls:
                answers.append(pool.submit(cluster.insist, *call))
                time.sleep(0.01)
        return [it.result().raise_for_status().json() for it in answers]

    while not has_checkpoint():
        grant = {"app": "passing", "permissions": ["read:seats"]}
        tokens = overlap([("POST", "/v1/tokens", grant)] * 200)
        overlap([("DELETE", f"/v1/tokens/{it['id']}", None) for it in tokens])
    killed(shop)


def layers(shop: Shop) -> None:
    """Each type of store has several layers, in which later rows hide and delete earlier ones."""
    shop.commit([ledger("open", account=it, overdraft=True) for it in ("left", "right")])
    for turn in range(1000):
        figures = {name: it["storage"] for name, it in shop.cluster.replicas().items()}
        done = {
            name.split("-")[0]
            for name, it in figures.items()
            if it["table_layers"] >= 3 and (it["merges"] or name.startswith("payments"))
        }
        text = f"{turn:04}" * 50_000
        bulk = {
            "seats": [kv("put", "bulk", str(key), value=text) for key in range(10)],
            "orders": [doc("put", "bulk", str(key), body=text) for key in range(10)],
            "payments": [transfer("left", "right", 1, memo=text[:1024])] * 1000,
        }
        if done == set(bulk):
            return killed(shop)
        for store in bulk.keys() - done:
            shop.commit(bulk[store])
        this, earlier = f"turn-{turn}", f"turn-{turn // 2}"
        shop.commit(
            [
                kv("delete", "turns", earlier),
                kv("put", "turns", this, value=this),
                doc("delete", "turns", earlier),
                doc("put", "turns", this, body=turn),
                doc("patch", "turns", "all", body={this: turn, earlier: None}),
            ]
        )
        shop.sell(1)
    raise AssertionError("the tables have too few layers")


def hollow(shop: Shop) -> None:
    """A replica has copied part of a table. The decision groups have checkpoints and tables too."""
    cluster, replica = shop.cluster, "orders-0c/orders-0"
    cluster.kill(["orders-0c"])
    while not cluster.replicas()["orders-0a/orders-0"]["storage"]["archive_bytes"]:
        shop.commit([doc("put", "bulk", str(key), body=NOISE) for key in range(20)])
        shop.sell(1)
    # A restart removes the log that they have kept for it.
    cluster.kill(["orders-0a", "orders-0b"])
    cluster.start(["orders-0a", "orders-0b"])
    shop.sell(5)
    cluster.start(["orders-0c"])

    def runs(name: str) -> list[int]:
        return [path.stat().st_size for path in cluster.path(name).glob("run-*")]

    def is_halfway() -> bool:
        return sum(size > 2**20 for size in runs(replica)) >= 2

    cluster.wait_for("a second run", is_halfway, pause_s=0.001)
    cluster.kill(["orders-0c"])
    assert sum(runs(replica)) < min(sum(runs(f"orders-0{it}/orders-0")) for it in "ab")
    killed(shop)


def torn(shop: Shop) -> None:
    killed(shop)
    for replica in ("coordinator-1/catalog", "coordinator-2/decision-0", "payments-0b/payments-0"):
        files.tear_last_frame(shop.cluster.path(replica))


def set_aside(shop: Shop) -> None:
    """One replica keeps files for an operator, after a vouch. Another has just set some aside."""
    cluster = shop.cluster

    def damage(node: str, group: str) -> None:
        path = cluster.path(f"{node}/{group}")
        (path / "identity").write_bytes(b"damaged")
        cluster.start([node])
        cluster.wait_for("its start", lambda: f"{node}/{group}" in cluster.replicas())
        assert any(path.glob("damaged-*-log-*"))

    cluster.kill(["orders-0a", "orders-0b", "orders-0c"], signal.SIGTERM)
    cluster.start(["orders-0a"])
    damage("orders-0b", "orders-0")
    damage("orders-0c", "orders-0")
    vouch = cluster.urls["orders-0b"] + "/v1/node/groups/orders-0/vouch"
    cluster.wait_for("a vouch that risks nothing", lambda: cluster.http.post(vouch).is_success)
    cluster.wait_until_sound()
    cluster.wait_for("kept files", lambda: any(cluster.path("orders-0b/orders-0").glob("kept-*")))
    killed(shop)
    cluster.start(it for it in cluster.urls if it.startswith("coordinator"))
    damage("payments-0c", "payments-0")
    cluster.kill(cluster.processes)


def grown(shop: Shop) -> Json:
    """A shard that has timers is split. An archive has a base from before, and the log since."""
    cluster = shop.cluster

    def set_timers(key: str, seconds: int, *more: Json) -> None:
        ops = [kv("add", "fired", key, delta=1), doc("put", "fired", key, body=1), *more]
        shop.commit([timer("set", it, key, after_ms=seconds * 1000, ops=ops) for it in CARTS])

    def has_split() -> bool:
        groups = [name.split("/")[1] for name in cluster.replicas()]
        return sum(it.startswith(("seats", "retired")) for it in groups) == 9

    shop.commit([ledger("open", account="abroad", currency="EUR", exist_ok=True)])
    set_timers("open", 3600)
    set_timers("failed", 1, kv("check", "gala", "state", "absent"))
    command = [str(cluster.binary), "archive", "--cluster=cluster.toml", "--to=archive"]
    with subprocess.Popen(
        command, cwd=cluster.directory, env=cluster.env, stdout=subprocess.PIPE
    ) as archiver:
        try:
            assert archiver.stdout and archiver.stdout.readline().startswith(b"ready")
            # The cluster is opened a minute after it was saved.
            set_timers("due", 55)
            set_timers("cancelled", 55)
            shop.sell(5)
            cluster.command("shard", "split", "seats-0")
            cluster.wait_for("the parent to go", has_split)
            shop.commit([timer("cancel", it, "cancelled") for it in CARTS])
            shop.sell(5)
        finally:
            archiver.terminate()
    cluster.idle = cluster.urls.keys() - {name.split("/")[0] for name in cluster.replicas()}
    reads = reads_of([op for request in shop.requests for op in request["ops"]])
    archived = {
        "transactions": [(it, shop.outcomes[it["id"]]) for it in shop.requests],
        "rows": list(zip(reads, shop.read(reads), strict=True)),
        "sales": shop.audit(),
    }
    pinned = shop.ask("PUT", "/v1/pins/audit", {"ttl_s": 3600})["snapshot"]
    assert shop.read([kv("get", "fired", "due")])[0][0]["value"] is None
    killed(shop)
    return {"archived": archived, "pinned": pinned}


def claimed(shop: Shop) -> None:
    """Claims have listed their seats in orders and timers, a run has a value log, and a decision
    group has been added."""
    cluster = shop.cluster

    def claim(order: str) -> None:
        seats = {"op": "kv.claim", "store": "seats", "partition": "block", "count": 2}
        places = {"list_in": {"op": 1, "field": "seats"}, "release_in": 2}
        ops = [
            seats | places | {"from": "free", "value": order},
            doc("put", "claims", order, body={"total": 90}),
            timer("set", "block", order, after_ms=3_600_000, ops=[]),
        ]
        assert len(shop.decide(ops)["claimed"]) == 2

    def has_value_log() -> bool:
        return any(it.stat().st_nlink > 1 for it in cluster.path("orders-0a").glob("*/run-*"))

    shop.commit([kv("put", "block", f"A-{number:02}", value="free") for number in range(20)])
    claim("before")
    cluster.command("groups", "grow", "3")
    for turn in itertools.takewhile(lambda _: not has_value_log(), range(1000)):
        shop.commit([doc("put", "bulk", f"{turn}/{key}", body=NOISE) for key in range(5)])
    assert has_value_log()
    for number in range(8):
        claim(f"after-{number}")
    killed(shop)


def parcels(shop: Shop) -> None:
    """Groups of twelve have commits whose bodies are only in parcels, and in no shard's log."""
    cluster = shop.cluster

    def named() -> int:
        urls = [url for name, url in cluster.urls.items() if name.startswith("coordinator")]
        metrics = "".join(cluster.http.get(f"{url}/metrics").text for url in urls)
        return sum(map(int, re.findall(r'wait_seconds_count{.*for="parcel".*} (\d+)', metrics)))

    def fill(key: str) -> None:
        shop.commit([doc("put", "bulk", f"{key}/{it}", body=NOISE) for it in range(2)])

    # A young log has no parcels.
    while not named():
        fill("early")
    shop.sell(5)
    followers = ["orders-0b", "orders-0c"]
    cluster.send_signal(followers, signal.SIGSTOP)
    before = named()
    for number in range(3):
        fill(str(number))
    assert named() > before
    cluster.kill(cluster.processes)


@dataclass(frozen=True)
class Story:
    # It may return more to be expected.
    tell: Callable[[Shop], Json | None]
    coordinators: int = 3
    # On each host.
    spares: int = 0
    is_secured: bool = False
    # Whether its witnesses are saved, so that it can be opened as if no machine had rebooted.
    is_witnessed: bool = False
    # A group with an empty replica may need an operator if the others reboot.
    may_reboot: bool = True
    has_commits_in_feeds: bool = True
    # The replica that was left without a whole table, and so may copy one.
    incomplete: str | None = None


STORIES = {
    "stopped": Story(stopped, is_witnessed=True, has_commits_in_feeds=False),
    "killed": Story(killed, is_witnessed=True),
    "five": Story(killed, coordinators=5, is_witnessed=True),
    "secured": Story(secured, is_secured=True),
    "layers": Story(layers),
    "hollow": Story(hollow, incomplete="orders-0c/orders-0"),
    "grown": Story(grown, spares=2, is_secured=True),
    "claimed": Story(claimed, is_secured=True),
    "parcels": Story(parcels, coordinators=12, has_commits_in_feeds=False),
    "torn": Story(torn),
    "set-aside": Story(
        set_aside, is_witnessed=True, may_reboot=False, incomplete="payments-0c/payments-0"
    ),
}
