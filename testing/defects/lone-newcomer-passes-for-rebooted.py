#!/usr/bin/env python3
"""A vouch for a replica that has lost its disk must need `--accept-loss`.

A decision group's newcomer logs a sale with the leader while the third replica is down. The leader stops, and the newcomer
loses its disk. It starts alone, and inherits its predecessor's files, which lack the sale. No peer can tell it of its first
life, so it passes for rebooted, and `vouch --name --yes` is accepted. In the control the former holder is paused meanwhile."""

import json
import re
import shutil
import signal
import sys
import time
import tomllib
import urllib.error
import urllib.request

sys.dont_write_bytecode = True
from cluster import encode, in_background, kv, new_id, require, run, tally
from disks import wait_until
from operated import SMALL, Site

GATEWAY, LEADER, THIRD, LEAVING, NEWCOMER = (f"coordinator-{number}" for number in "03456")


class Stage(Site):
    def __init__(self):
        super().__init__(*SMALL, "--insecure", "--coordinators=6", "--coordinator-replicas=3")
        self.init[2] = ",".join(map(self.host, range(1, 7)))

    def form(self):
        """The catalog and the decision group share no node, so the faults touch only one group."""
        file = self.desk / "cluster.toml"
        catalog = json.dumps([f"coordinator-{number}" for number in "012"])
        text = re.sub(r"(?m)^catalog = .*", f"catalog = {catalog}", file.read_text())
        file.write_text(re.sub(r"(?m)^decision_groups = .*", f"decision_groups = {json.dumps([[LEADER, THIRD, LEAVING]])}", text))
        super().form()
        require(self.serves(), "the cluster does not serve")
        self.must("host", "add", self.host(7), "--coordinators", "1")
        tables = (entry for value in tomllib.loads(file.read_text()).values() if isinstance(value, list) for entry in value)
        self.api = {entry["name"]: entry["api"] for entry in tables if isinstance(entry, dict) and "api" in entry}
        self.start_new()

    def call(self, path, body=None, node=GATEWAY):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return json.load(opener.open(f"http://{self.api[node]}/v1/{path}", None if body is None else encode(body), 8))
        except urllib.error.HTTPError as answer:
            return json.load(answer)
        except OSError:
            return {}

    def replica(self, node):
        return (self.call("node", node=node).get("replicas") or [{}])[0]

    def sell(self, buyer):
        return self.call("transactions", {"id": new_id(), "ops": [kv("put", "block", key="1", value=buyer, **{"if": "absent"})]})

    def owner(self):
        results = self.call("reads", {"reads": [kv("get", "block", key="1")], "timeout_ms": 1000}).get("results")
        return results and (results[0]["value"] or "nobody")


def story(inherits):
    with Stage() as site:
        site.form()
        time.sleep(4)
        require(site.replica(LEADER).get("serving") and site.replica("seats-0a").get("serving"), "the usual leaders do not lead")
        in_background(lambda: site.command("host", "remove", LEAVING, "--timeout-s", "1"))
        require(wait_until(lambda: site.replica(NEWCOMER).get("standing") == "sound", 15, 0.005), "the newcomer did not join")
        site.stop(THIRD)

        # The shard's leader fails between its vote and the outcome. Otherwise it exposes the loss, and the group halts.
        site.children[NEWCOMER].send_signal(signal.SIGSTOP)
        sale = in_background(lambda: site.sell("ann"))
        time.sleep(0.08)
        site.stop("seats-0a")
        site.children[NEWCOMER].send_signal(signal.SIGCONT)
        require(sale.result().get("outcome") == "committed", f"the sale got {sale.result()}")
        site.stop(LEADER, NEWCOMER)
        shutil.rmtree(site.dir / "data" / NEWCOMER)
        if not inherits:
            site.children[LEAVING].send_signal(signal.SIGSTOP)
        site.start(NEWCOMER, "seats-0a")
        time.sleep(6)

        vouch = site.command("vouch", "--name", NEWCOMER, "--yes")
        print(*(vouch.stdout + vouch.stderr).strip().splitlines()[-1:])
        time.sleep(1)
        site.start(THIRD)
        time.sleep(6)
        site.start(LEADER)
        time.sleep(3)
        site.children[LEAVING].send_signal(signal.SIGCONT)
        require(wait_until(site.owner, 20), "the seat cannot be read with every node up")
        owner, resale, status = site.owner(), site.sell("bob").get("outcome"), site.command("status").returncode
        return owner == "ann", f"with every node up the seat is {owner}'s, a second sale is {resale}, and `status` exits with {status}"


def check():
    right, seen = story(inherits=False)
    require(right, f"control: {seen}")
    print(f"control, with nothing to inherit: {seen}")
    return tally("one lost disk lost a sale", [("the emptied newcomer may inherit", *story(inherits=True))])


run(check, limit_s=170)
