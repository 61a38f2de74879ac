"""docs/alerts.yml, against the metrics that are really served, and in a real Prometheus."""

import json
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx

from harness import ROOT, eventually, orders, running, seats, tool
from ledgerline import ABSENT, PRESENT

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


def test_prometheus_scrapes_every_node_and_notices_a_lost_shard(cluster, client, tmp_path):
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

    def ask(path):
        with suppress(httpx.RequestError, ValueError):
            return httpx.get(f"http://{address}/api/v1/{path}").json()["data"]

    def all_are_scraped():
        found = ask("query?query=ledgerline_ready")
        return found and len(found["result"]) == len(targets)

    def raised():
        labels = (alert["labels"] for alert in ask("alerts")["alerts"])
        return {(it["alertname"].removeprefix("Ledgerline"), it.get("group")) for it in labels}

    expected = {("NodeDown", None), ("GroupHasNoLeader", "orders-0")}
    expected.add(("TransactionsInDoubt", "seats-0"))
    with running([*command, f"--web.listen-address={address}"], cwd=tmp_path):
        eventually("every node to be scraped", all_are_scraped)
        eventually("calm", lambda: not raised() & expected)
        with ThreadPoolExecutor() as pool, cluster.paused(*cluster.group("orders-0")["members"]):
            pool.submit(
                client.commit, seats.put("A", "1", "x", if_=ABSENT), orders.put("A", "1", 1)
            )
            eventually("the alerts", lambda: raised() >= expected)
        eventually("calm again", lambda: not raised() & expected)
        client.commit(seats.set_timer("A", "t", seats.check("A", "none", if_=PRESENT), seconds=0))
        eventually("the timer's alert", lambda: ("TimersFailed", None) in raised())
        [group] = ask("rules")["groups"]
        assert {rule["health"] for rule in group["rules"]} == {"ok"}
