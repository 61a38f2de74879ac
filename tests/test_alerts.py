"""docs/alerts.yml, against the metrics that are really served, and in a real Prometheus."""

import json
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import httpx
import pytest

from harness import BINARY, ROOT, dev, eventually, orders, running, seats, tool
from ledgerline import ABSENT, PRESENT, Aborted

RULES = ROOT / "docs/alerts.yml"


def test_every_metric_in_the_rules_and_the_guide_is_served(cluster):
    pages = "".join(httpx.get(f"{node['http']}/metrics").text for node in cluster.nodes.values())
    served = set(re.findall(r"^ledgerline_\w+", pages, re.M))
    served |= set(re.findall(r"^# TYPE (\w+) histogram", pages, re.M))
    for document in (RULES, ROOT / "docs/guide.md"):
        named = set(re.findall(r"ledgerline_\w+", document.read_text()))
        assert named and not named - served
    for label, values in re.findall(r'ledgerline_\w+\{(\w+)=~?"(.*?)"', RULES.read_text()):
        assert all(f'{label}="{value}"' in pages for value in values.split("|"))


@pytest.fixture
def ask(cluster, tmp_path):
    """Asks a Prometheus that scrapes every node."""
    targets = [node["http"].removeprefix("http://") for node in cluster.nodes.values()]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES)],
        "scrape_configs": [{"job_name": "ledgerline", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    command = [tool("prometheus"), "--config.file=prometheus.yml", "--storage.tsdb.path=series"]

    def ask(path, **parameters):
        with suppress(httpx.RequestError, ValueError):
            return httpx.get(f"http://{address}/api/v1/{path}", params=parameters).json()["data"]

    def all_are_scraped():
        found = ask("query", query="ledgerline_ready")
        return found and len(found["result"]) == len(targets)

    with running([*command, f"--web.listen-address={address}"], cwd=tmp_path):
        eventually("every node to be scraped", all_are_scraped)
        yield ask


def test_every_query_of_the_dashboard_has_figures(client, ask):
    panels = json.loads((ROOT / "docs/dashboard.json").read_text())["panels"]
    queries = [it["expr"] for panel in panels for it in panel["targets"]]

    def has_figures(query):
        client.commit(seats.put("A", "1", "ada"))
        client.read(seats.get("A", "1"))
        with suppress(Aborted):
            client.commit(seats.put("A", "1", "bob", if_=ABSENT))
        found = ask("query", query=query.replace("$__rate_interval", "10s"))["result"]
        return any(it["value"][1] != "NaN" for it in found)

    assert len(queries) >= len(panels) > 0
    for query in queries:
        eventually(query, partial(has_figures, query))


def test_the_dashboard_counts_groups_that_are_wholly_dead(cluster, ask):
    panels = json.loads((ROOT / "docs/dashboard.json").read_text())["panels"]
    queries = {it["legendFormat"]: it["expr"] for panel in panels for it in panel["targets"]}

    def shows(count, down):
        asked = queries["groups without a leader"], "sum(1 - up)"
        found = [it["value"][1] for query in asked for it in ask("query", query=query)["result"]]
        return found == [str(count), str(down)]

    eventually("a sound cluster", lambda: shows(0, down=0))
    cluster.kill(*cluster.group("orders-0")["members"])
    eventually("the dead shard", lambda: shows(1, down=3))
    cluster.kill(*cluster.group("catalog")["members"])
    eventually("the coordinators' three groups too", lambda: shows(4, down=6))


def test_prometheus_notices_a_lost_shard(cluster, client, ask):
    def raised():
        labels = (alert["labels"] for alert in ask("alerts")["alerts"])
        return {(it["alertname"].removeprefix("Ledgerline"), it.get("group")) for it in labels}

    expected = {("NodeDown", None), ("GroupHasNoLeader", "orders-0")}
    expected.add(("TransactionsInDoubt", "seats-0"))
    eventually("calm", lambda: not raised() & expected)
    with ThreadPoolExecutor() as pool, cluster.paused(*cluster.group("orders-0")["members"]):
        pool.submit(client.commit, seats.put("A", "1", "x", if_=ABSENT), orders.put("A", "1", 1))
        eventually("the alerts", lambda: raised() >= expected)
    eventually("calm again", lambda: not raised() & expected)
    client.commit(seats.set_timer("A", "t", seats.check("A", "none", if_=PRESENT), seconds=0))
    eventually("the timer's alert", lambda: ("TimersFailed", None) in raised())
    [group] = ask("rules")["groups"]
    assert {rule["health"] for rule in group["rules"]} == {"ok"}


def test_a_retired_shard_pages_nobody_and_crowded_zones_and_old_versions_are_noticed(tmp_path):
    def series(name, values, **labels):
        text = ",".join(f'{label}="{value}"' for label, value in labels.items())
        return {"series": f"ledgerline_{name}{{{text}}}", "values": values}

    def firing(alert, minute, *groups):
        query = f'count by (group) (ALERTS{{alertname="Ledgerline{alert}",alertstate="firing"}})'
        samples = [{"labels": f'{{group="{it}"}}' if it else "{}", "value": 1} for it in groups]
        return {"expr": query, "eval_time": f"{minute}m", "exp_samples": samples}

    # One shard retires after five minutes, and another falls silent. So does the catalog later.
    given = [series("leader", "1x5 stale", group=it) for it in ("retired", "silent")]
    given += [series("leader", "1x80 stale", group="catalog"), series("zones", "3x80 stale")]
    given += [series("replicas", "3x5 stale", group="retired")]
    for group, most in (("silent", 1), ("catalog", 2)):
        given += [series("replicas", "3x80 stale", group=group)]
        given += [series("replicas_in_one_zone", f"{most}x80 stale", group=group)]
    given += [series("build_version", "18x1500"), series("cluster_version", "17x1460 18x40")]
    checks = [
        firing("GroupHasNoLeader", 10, "silent"),
        firing("GroupHasNoLeader", 90, "catalog", "retired", "silent"),
        firing("ReplicasShareAZone", 70, "catalog"),
        firing("UpgradeUnfinished", 1450, ""),
        firing("UpgradeUnfinished", 1490),
    ]
    test = {"interval": "1m", "input_series": given, "promql_expr_test": checks}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.run([tool("promtool"), "test", "rules", tmp_path / "test.yml"], check=True)


def test_the_groups_that_should_serve_follow_a_split(tmp_path):
    with dev(tmp_path / "cluster", "--spares", "6") as cluster:

        def listed():
            pages = "".join(httpx.get(f"{url}/metrics").text for url in cluster.urls)
            return set(re.findall(r'^ledgerline_replicas\{group="(.*)"', pages, re.M))

        before = eventually("a list of the groups", listed)
        subprocess.run([BINARY, "shard", "split", "seats-0"], env=cluster.env, check=True)
        heirs = eventually("the heirs to be listed", lambda: listed() - before)
        assert len(heirs) == 2 and before - eventually("a list again", listed) == {"seats-0"}
