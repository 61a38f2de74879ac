#!/usr/bin/env python3
"""Sending every good line of `undone.jsonl` must give the data that the old cluster had, or an abort to look into.

A timer that was pending at the restored instant fires as soon as the restored cluster starts, and so before the lines
that preceded its firing. Those then overwrite what it did. The only abort is that of the timer's own line, which
backup.md calls harmless. Here a lapsed cart's order is open again, and its seat is held with no timer to free it.
In the control the cart's last change comes before the restored instant.
"""

import subprocess

from archived import Local, command, until
from cluster import BINARY, doc, kv, require, run

TIMER = {"store": "seats", "partition": "ann", "key": "order-1"}
READS = [kv("get", "gala", key="12"), doc("get", "ann", key="order-1")]


def hold(name):
    return [kv("put", "gala", key="12", value=f"held for {name}"), doc("put", "ann", key="order-1", body={"state": "open", "name": name})]


def after_the_lapse(cluster):
    require(until(lambda: cluster.must_read({"op": "timer.get", **TIMER})["state"] is None, 20), "the cart did not lapse")
    seat, order = map(cluster.must_read, READS)
    return seat["value"], order["body"]["state"]


def replay(place, at, home):
    require(command("restore", "--from", place, "--at", at, "--dir", home).returncode == 0, "no restore")
    with Local(restored=home) as restored:
        after_the_lapse(restored)
        send = f"""sed 's/[^[]*/{{"ops":/' | {BINARY} send - --cluster {restored.file}"""
        lines = (home / "undone.jsonl").read_text().splitlines()
        refused = [it for it in lines if subprocess.run(send, shell=True, input=it, text=True, capture_output=True).returncode]
        return after_the_lapse(restored), sum("timer.cancel" not in it for it in refused)


def check():
    with Local("--shape", "groups=1") as cluster:
        place = cluster.dir / "archive"
        archiver = cluster.start_archiver(place)
        undo = [kv("delete", "gala", key="12"), doc("patch", "ann", key="order-1", body={"state": "lapsed"})]
        opened = cluster.commit_for_sure(hold("Ann") + [{"op": "timer.set", **TIMER, "after_ms": 4000, "ops": undo}])
        # She corrects the name, in an interactive transaction that has seen the cart open.
        seen = cluster.read(READS)
        require(seen.body["results"][1]["body"]["state"] == "open", "the cart lapsed too soon")
        renamed = cluster.commit(hold("Anne"), snapshot=seen.body["snapshot"], reads=READS)
        require(renamed.ok, f"the change got {renamed}")
        truth = after_the_lapse(cluster)
        cluster.stop_archiver(archiver)
        cluster.kill(cluster.nodes)
        control = replay(place, renamed.body["timestamp"], cluster.dir / "control")
        require(control == (truth, 0), f"control: {control}")
        print(f"control: the seat and the order are {truth}, as in the old cluster")
        found, warnings = replay(place, opened, cluster.dir / "restored")
        return found == truth or warnings > 0, f"the seat and the order are {found}, with no timer, and {warnings} lines to look into"


run(check, limit_s=150)
