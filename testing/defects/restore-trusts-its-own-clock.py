#!/usr/bin/env python3
"""A restore may put off `groups grow`, and turn `resolve`'s `cancelled` into 410, for three hours at most. One wrong clock must not lengthen that, least of all one outside the cluster.

`restore` runs on a machine whose clock is 30 days ahead. Every coordinator's clock is right, in the old cluster and in
the new. The restore says nothing, and stores its date in every decision group. Four hours later `resolve` still calls a
brand-new id expired, so a caller that heard "unknown" gets no outcome. Added decision groups take no id for 30 days,
and a growth cannot be cancelled.

The four hours pass by restarting the coordinators with their clocks moved on. The control restores with a right clock."""

import re
import subprocess
import sys
import time
import uuid
from datetime import datetime

sys.dont_write_bytecode = True
from clocked import HOUR_S, Clocked
from cluster import BINARY, kv, new_id, require, run, tally
from operated import SMALL, Site, eventually

LATER_S = 4 * HOUR_S


def later_id():
    return str(uuid.UUID(int=uuid.UUID(new_id()).int + (LATER_S * 1000 << 80)))


def scene(archive, ahead_days):
    """Returns what `resolve` says four hours on, and after how many hours the added groups take ids."""
    with Clocked(*SMALL) as site:
        restore = [BINARY, "restore", "--from", archive, "--into", "cluster.toml", "--dir", site.dir / "restored"]
        line = ["faketime", "-m", "--exclude-monotonic", "-f", f"+{ahead_days}d", *restore]
        result = subprocess.run(line, cwd=site.desk, env=site.environment, capture_output=True, text=True)
        if result.returncode != 0:
            require(ahead_days and "clock" in result.stderr, f"the restore failed: {result.stderr}")
            return "cancelled", 0
        site.move_in(site.dir / "restored" / "data")
        site.start_new()
        require(site.serves(), "the restored cluster does not serve")
        date = re.search(r"from (\d{4}-\S+Z)", site.must("groups", "grow", "2", "--overcommit"))[1]
        hours = (datetime.fromisoformat(date).timestamp() - time.time()) / HOUR_S
        for name in site.coordinators():
            site.end(name)
            site.set_clock(name, LATER_S)
        site.start(*site.coordinators())
        sale = lambda: site.call("POST", "/v1/transactions", {"id": later_id(), "ops": [kv("put", "gala", key="2", value="sold")]})
        require(eventually(lambda: sale().ok), "nothing is sold four hours later")
        reply = site.call("POST", f"/v1/transactions/{later_id()}/resolve")
        return reply.reason or str(reply), hours


def check():
    with Site(*SMALL) as old:
        old.form()
        require(old.serves(), "the cluster does not serve")
        require(old.send({"id": new_id(), "ops": [kv("put", "gala", key="1", value="sold")]})["outcome"] == "committed", "no sale")
        old.must("backup", "--to", old.dir / "archive")
        old.stop(*old.children)
        answer, hours = scene(old.dir / "archive", 0)
        require(answer == "cancelled" and hours < 3.1, f"control: {answer}, and {hours:.1f} hours")
        print(f"control: `resolve` says {answer}, and added groups take ids after {hours:.1f} hours")
        answer, hours = scene(old.dir / "archive", 30)
    cases = [("`resolve` of a new id, four hours after the restore", answer == "cancelled", answer)]
    return tally("wrong", cases + [("added groups take ids", hours < 3.1, f"after {hours:.1f} hours")])


run(check, limit_s=150)
