"""Opens a saved cluster with some build, and demands all that the release had stored."""

import json
import subprocess
from functools import partial
from pathlib import Path

from . import files
from .cluster import Cluster, Json
from .shop import CARTS, Shop, doc, kv, sale, timer

OLDEST_VERSION = 17


def unpack(archive: Path, directory: Path) -> Json:
    """Returns what is expected of the cluster."""
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", directory], check=True)
    return dict(json.loads((directory / "expected.json").read_text()))


def reopen(binary: Path, directory: Path, expected: Json, has_rebooted: bool) -> Cluster:
    if not has_rebooted:
        files.write_witnesses(directory, expected["witnesses"])
    # Certificates expire, so a secured cluster goes on from the date at which it was saved.
    cluster = Cluster(binary, directory, expected["saved_s"] + 60 if expected["token"] else None)
    cluster.take_addresses()
    cluster.idle = set(expected.get("idle", []))
    return cluster


def check(binary: Path, directory: Path, expected: Json, *, has_rebooted: bool) -> None:
    salts = files.salts(directory)
    with reopen(binary, directory, expected, has_rebooted) as cluster:
        shop = Shop(cluster, expected["token"], expected["next_sale"])
        if not has_rebooted and not expected["incomplete"]:
            # With a member of each group away, only replicas that trust their witnesses serve.
            cluster.start(it for it in cluster.urls if not it.endswith(("c", "coordinator-2")))
            cluster.wait_until_sound()
            assert shop.audit() == expected["sales"]
        cluster.start(cluster.urls.keys() - cluster.processes.keys())
        try:
            cluster.wait_until_sound()
            await_oldest_version(cluster)
            compare_outcomes(shop, expected)
            compare_rows(shop, expected)
            compare_tokens(cluster, expected)
            sell_more(shop, expected)
            if "archived" in expected:
                compare_pin(shop, expected)
                compare_timers(shop)
            finish_upgrade(cluster)
            sold = shop.audit()
            shop.sell(20)
            assert shop.audit() == sold + 20
            compare_replicas(cluster)
        finally:
            # If it has happened, it is also the cause of whatever else has failed.
            now = files.salts(directory)
            afresh = sorted(name for name, salt in salts.items() if now.get(name) != salt)
            assert not afresh, f"these replicas set their files aside: {afresh}"
        for name, replica in cluster.wait_until_sound().items():
            has_copied = replica["storage"]["snapshots_installed"] > 0
            assert not has_copied or name == expected["incomplete"], f"{name} copied a table"


def check_archive(binary: Path, directory: Path, expected: Json) -> None:
    """Restores it as a cluster of the shape that the saved one had before its split."""
    expected = expected | expected["archived"]
    (directory / "restored").mkdir()
    with Cluster(binary, directory / "restored", expected["saved_s"] + 60) as cluster:
        cluster.init(coordinators=3, spares=0, is_secured=True)
        cluster.command("archive", "verify", "../archive")
        cluster.command("restore", "--from=../archive", "--into=cluster.toml", "--dir=.")
        cluster.start(cluster.urls)
        cluster.wait_until_sound()
        shop = Shop(cluster, expected["token"], expected["next_sale"])
        compare_outcomes(shop, expected)
        compare_rows(shop, expected)
        compare_tokens(cluster, expected)
        compare_timers(shop)
        sell_more(shop, expected)
        compare_replicas(cluster)


def assert_same(found: list[Json], expected: list[Json], what: object) -> None:
    """A later build may add fields to an answer. Text is compared, since to Python 1 equals 1.0."""
    assert len(found) == len(expected), f"{what}: {len(found)} rows, and not {len(expected)}"
    for new, old in zip(found, expected, strict=True):
        known = {name: new[name] for name in old}
        assert json.dumps(known) == json.dumps(old), f"{what}: {new}, and not {old}"


def compare_outcomes(shop: Shop, expected: Json) -> None:
    for request, outcome in expected["transactions"]:
        found = [shop.ask("GET", f"/v1/transactions/{request['id']}")]
        if outcome["outcome"] != "unknown" and "ops" in request:
            found.append(shop.send(request))
        assert_same(found, [outcome] * len(found), "an outcome")
    first, _ = expected["transactions"][0]
    other = first | {"ops": [kv("put", "gala", "state", value="off")]}
    assert shop.cluster.insist("POST", "/v1/transactions", other, shop.token).status_code == 422


def compare_rows(shop: Shop, expected: Json) -> None:
    found = shop.read([read for read, _ in expected["rows"]])
    for new, (read, old) in zip(found, expected["rows"], strict=True):
        assert_same(new, old, read)


def compare_tokens(cluster: Cluster, expected: Json) -> None:
    for token, status in expected["other_tokens"]:
        read = {"reads": [kv("get", "gala", "state")]}
        assert cluster.insist("POST", "/v1/reads", read, token).status_code == status


def compare_pin(shop: Shop, expected: Json) -> None:
    assert shop.ask("PUT", "/v1/pins/audit", {"ttl_s": 60})["snapshot"] == expected["pinned"]
    read = {"snapshot": expected["pinned"], "reads": [kv("get", "gala", "sold")]}
    (sold,) = shop.ask("POST", "/v1/reads", read)["results"]
    assert sold["value"] == expected["archived"]["sales"]


def compare_timers(shop: Shop) -> None:
    """Each adds 1 to a counter, and writes a document, under its own key."""

    def states(key: str) -> set[str | None]:
        return {row["state"] for (row,) in shop.read([timer("get", it, key) for it in CARTS])}

    shop.cluster.wait_for("timers to fire", lambda: states("due") == {None})
    keys = ["due", "cancelled", "failed", "open"]
    assert list(map(states, keys)) == [{None}, {None}, {"failed"}, {"pending"}]
    # A registrar has never heard of these.
    finish_upgrade(shop.cluster)
    shop.commit([timer("cancel", it, "open") for it in CARTS])
    counters = shop.read([kv("get", "fired", key) for key in keys])
    assert [row["value"] for (row,) in counters] == [len(CARTS), None, None, None]
    documents = shop.read([doc("get", "fired", key) for key in keys])
    assert [row["body"] for (row,) in documents] == [1, None, None, None]


def await_oldest_version(cluster: Cluster) -> None:
    """Without an operator, every directory and the layout come to the oldest version that runs."""
    for node in cluster.urls:
        noted = [int(it.name.split("-")[1]) for it in cluster.path(node).glob("version-*")]
        assert max(noted, default=0) >= OLDEST_VERSION, f"{node} serves with {noted}"

    def is_raised() -> bool:
        layout = cluster.insist("GET", "/v1/layout").raise_for_status().json()
        return bool(layout.get("versions", {}).get("active", 0) >= OLDEST_VERSION)

    cluster.wait_for("the layout to be raised", is_raised)


def finish_upgrade(cluster: Cluster) -> None:
    """It is rejected while any node is slow to answer."""
    finish = partial(cluster.insist, "POST", "/v1/layout/upgrade")
    cluster.wait_for("the upgrade to finish", lambda: finish().is_success)
    assert all(any(cluster.path(node).glob("version-*")) for node in cluster.urls)


def sell_more(shop: Shop, expected: Json) -> None:
    undecided = [it for it, outcome in expected["transactions"] if outcome["outcome"] == "unknown"]
    late = sum(shop.send(request)["outcome"] == "committed" for request in undecided)
    assert shop.decide(sale(0)).get("reason") == "condition_failed", "a seat was sold twice"
    shop.sell(20)
    assert shop.audit() == expected["sales"] + late + 20
    newest = max(outcome.get("timestamp") or "" for _, outcome in expected["transactions"])
    assert shop.commit(sale(next(shop.sales))) > newest


def compare_replicas(cluster: Cluster) -> None:
    """Only leaders have answered so far. Digests show that the others have read the same."""
    replicas = [name.split("/") for name in cluster.wait_until_sound()]

    def at_one_index(group: str) -> set[str] | None:
        path = f"/v1/node/groups/{group}/digest"
        found = [cluster.ask_node(node, path) for node, its in replicas if its == group]
        is_level = len({it["applied_index"] for it in found}) == 1
        return {it["digest"] for it in found} if is_level else None

    for group in {group for _, group in replicas}:
        digests = cluster.wait_for(f"{group} to draw level", partial(at_one_index, group))
        assert len(digests) == 1, f"the replicas of {group} differ"
