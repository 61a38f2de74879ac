#!/usr/bin/env python3
"""After a power cut, a cluster that has every node and every disk back must resume by itself.

The power goes just as `host remove` moves a decision group's replica. The newcomer had not joined, and its predecessor's files
now have no witness, so it counts as having lost data. The group waits for a vouch, and the catalog and every shard wait for it.
The newcomer is paused for a moment, only to time the cut. In the control the power goes once the move has ended."""

import json
import signal
import sys
import time
import tomllib
import urllib.request

sys.dont_write_bytecode = True
from cluster import encode, kv, new_id, require, run, tally
from disks import wait_until
from operated import SMALL, Site

GATEWAY, LEAVING, NEWCOMER = "coordinator-0", "coordinator-2", "coordinator-3"
WAIT_S = 40  # beyond the 30 s after which a silent replica is replaced


def sells(site):
    nodes = tomllib.loads((site.desk / "cluster.toml").read_text())["node"]
    api = next(node["api"] for node in nodes if node["name"] == GATEWAY)
    body = encode({"id": new_id(), "timeout_ms": 500, "ops": [kv("add", "block", key="sold", delta=1)]})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return json.load(opener.open(f"http://{api}/v1/transactions", body, 2))["outcome"] == "committed"
    except OSError:
        return False


def story(during):
    with Site(*SMALL, "--insecure") as site:
        site.form()
        require(site.serves() and sells(site), "the cluster does not serve")
        site.must("host", "add", site.host(4), "--coordinators", "1")
        site.start_new()
        time.sleep(4)
        if during:
            site.children[NEWCOMER].send_signal(signal.SIGSTOP)
            site.spawn("removal", "host", "remove", LEAVING)
            require(wait_until(lambda: "holds the replica no longer" in site.log(LEAVING), 5, 0.01), "no move began")
            time.sleep(0.1)
        else:
            site.must("host", "remove", LEAVING)
        site.start(*site.power_off())
        began = time.monotonic()
        resumed = wait_until(lambda: sells(site), WAIT_S)
        seen = f"{'a sale' if resumed else 'no sale'} after {time.monotonic() - began:.1f} s"
        if not resumed:
            print(*(line for line in site.command("status").stdout.splitlines() if "waits" in line or "answered" in line), sep="\n")
        return resumed, seen


def check():
    right, seen = story(during=False)
    require(right, f"control: {seen}")
    print(f"control, a power cut after the move: {seen}")
    return tally("power cuts that stopped all sales, with every node and disk back", [("during the move", *story(during=True))])


run(check, limit_s=88)
