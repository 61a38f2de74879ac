#!/usr/bin/env python3
"""A running archiver copies each sale within a second or so, and a restore has it or lists it in `undone.jsonl`.

While one decision group is down, the others go on selling, and the archiver copies none of their logs. If that group
is gone for good, recovery.md advises a restore, which then has no trace of those sales.
In the control a shard is down for as long instead.
"""

import json
import time

from archived import Local, command
from cluster import kv, require, run


def trial(group):
    with Local("--shape", "groups=2") as cluster:
        place, home = cluster.dir / "archive", cluster.dir / "restored"
        archiver = cluster.start_archiver(place)
        members = cluster.groups()[group]["members"]
        cluster.kill([node for node in cluster.nodes if node.name in members])
        time.sleep(4)
        replies = {str(seat): cluster.commit([kv("put", "gala", key=str(seat), value="ann")], timeout_ms=500) for seat in range(30)}
        sales = {seat: reply.body["id"] for seat, reply in replies.items() if reply.ok}
        require(sales, "nothing was sold")
        time.sleep(10)
        cluster.stop_archiver(archiver)
        cluster.kill(cluster.nodes)
        require(command("restore", "--from", place, "--dir", home).returncode == 0, "no restore")
        listed = {json.loads(line)["id"] for line in (home / "undone.jsonl").read_text().splitlines()}
        with Local(restored=home) as restored:
            kept = {item["key"] for item in restored.must_read(kv("scan", "gala"))["items"]}
        gone = sum(seat not in kept and sale not in listed for seat, sale in sales.items())
        return gone == 0, f"with {group} down, {gone} of {len(sales)} confirmed sales are neither restored nor listed"


def check():
    right, seen = trial("orders-0")
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return trial("decision-1")


run(check, limit_s=200)
