#!/usr/bin/env python3
"""Twelve hosts lose power, and one of them, or its disk, does not come back. The others must sell within 5 s.

That host has a coordinator, and a replica of a shard that each sale needs. In the control it comes back as it was."""

import json
import shutil
import sys
import time
import tomllib

sys.dont_write_bytecode = True
from cluster import require, run, tally
from operated import Books, Site, eventually

SHARD = "seats-0a"


def story(fate):
    site = Site("--coordinators", "12", "--decision-groups", "11", "--spares", "0", "--insecure")
    site.init[2] = ",".join(site.host(number) for number in range(1, 13))
    with site:
        site.form()
        require(site.serves(), "the cluster does not serve")
        books = Books(site)
        books.sell(site)
        nodes = tomllib.loads((site.desk / "cluster.toml").read_text())["node"]
        hosts = {node["name"]: node["peer"].rpartition(":")[0] for node in nodes}
        machine = [name for name in hosts if hosts[name] == hosts[SHARD]]
        require(any(name.startswith("coordinator") for name in machine), f"that host has only {machine}")

        names = site.power_off()
        for name in machine if fate == "emptied" else ():
            shutil.rmtree(site.dir / "data" / name)
        site.start(*(name for name in names if fate != "dead" or name not in machine))
        began = time.monotonic()
        if not eventually(lambda: site.command("read", "seats", "p", limit_s=1).returncode == 0, 15):
            return False, "nothing is read after 15 s"
        books.sell(site, 1)
        took = time.monotonic() - began
        kept = sum(site.send(body).get("timestamp") == timestamp for body, timestamp in books.sales)
        seats = sum('"sold"' in json.dumps(row) for row in site.export("seats"))
        return took <= 5 and kept == seats == len(books.sales), f"a sale after {took:.1f} s; {kept} outcomes and {seats} seats of {len(books.sales)}"


def check():
    right, seen = story("back")
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("power cuts after which twelve wait", [(f"one machine {fate}", *story(fate)) for fate in ("dead", "emptied")])


run(check, limit_s=88)
