"""Clients that are in use while the cluster gains decision groups."""

import json
import shutil
import subprocess
from contextlib import ExitStack

from drivers import BUILD_TOOLS, COMMANDS, driving, finish
from harness import BINARY, dev, eventually, running
from ledgerline import new_id
from steps import add, on_key

# With so many, some would have another group if they were spread over all three.
IDS = 16


def groups_with_commits(cluster):
    status = subprocess.run([BINARY, "status", "--json"], env=cluster.env, stdout=subprocess.PIPE)
    nodes = json.loads(status.stdout)["nodes"]
    replicas = [it for node in nodes for it in node["status"]["replicas"]]
    return {it["group"] for it in replicas if it["work"].get("decision", {}).get("committed")}


def test_every_id_keeps_its_outcome_while_groups_are_added(tmp_path):
    """The clients share one cluster, to save time."""
    languages = [it for it in COMMANDS if it not in BUILD_TOOLS or shutil.which(BUILD_TOOLS[it])]
    with dev(tmp_path / "cluster") as cluster, ExitStack() as stack:
        drivers = {it: stack.enter_context(driving(it, cluster)) for it in languages}
        sales = {it: [] for it in languages}
        cancelled = {it: [] for it in languages}

        def sell():
            """Each client sells under its own id and an application's, and cancels an id."""
            for language, driver in drivers.items():
                for fields in ({}, {"id": str(new_id())}):
                    sales[language].append(driver.commit(add(language, "n", 1), **fields))
                    assert sales[language][-1]["outcome"] == "committed", language
                cancelled[language].append(id := str(new_id()))
                assert driver.call("resolve", id=id)["reason"] == "cancelled", language

        for _ in range(IDS):
            sell()
        assert len(groups_with_commits(cluster)) < 3
        with running([BINARY, "groups", "grow", "3", "--overcommit"], env=cluster.env) as growth:
            eventually("the growth", lambda: sell() or growth.poll() is not None)
            assert growth.returncode == 0
        eventually("three busy groups", lambda: sell() or len(groups_with_commits(cluster)) == 3)

        for language, driver in drivers.items():
            told, ops = sales[language], [add(language, "n", 1)]
            for call, fields in [("commit", {"ops": ops}), ("lookup", {}), ("resolve", {})]:
                again = [driver.start(call, id=it["id"], **fields) for it in told]
                assert list(map(finish, again)) == told, (language, call)
            again = [driver.start("commit", id=it, ops=ops) for it in cancelled[language]]
            assert {finish(it).get("reason") for it in again} == {"cancelled"}, language

            heard = driver.call("changes", snapshot=told[0]["timestamp"], id=told[-1]["id"])
            own = {it["id"] for it in told}
            assert [id for id, _ in heard["results"] if id in own] == [it["id"] for it in told[1:]]
            assert driver.read(on_key("kv.get", language, "n"))[0]["counter"] == str(len(told))
