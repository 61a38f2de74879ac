#!/usr/bin/env python3
"""`bootstrap` must form nothing while the cluster's data may be on nodes that it has not heard from.

The first hosts are replaced, and come back on empty disks while their successors are down. `bootstrap` took the silence
for a new cluster, and a paid seat was sold again. So it was when a restored cluster's nodes started on empty disks.
"""

import shutil
import time
from pathlib import Path

from cluster import kv, new_id, require, run, tally
from operated import SMALL, Books, Site, eventually


def attempt(site: Site, names: list[str], desk: Path) -> tuple[bool, str]:
    """Starts only these nodes, on empty disks and with the latest file, and bootstraps from that desk."""
    site.power_off()
    for name in names:
        shutil.rmtree(site.dir / "data" / name, ignore_errors=True)
    site.install(*names)
    site.start(*names)
    require(eventually(lambda: f"{len(names)} of " in site.command("status").stdout), "the nodes do not answer")
    said = site.command("bootstrap", "--if-new", desk=desk)
    if "Formed" not in said.stdout:
        return True, said.stderr.strip()
    sale = site.send({"id": new_id(), "ops": [kv("put", "row-0", key="1", value="sold again", **{"if": "absent"})]})
    return False, f"a second sale of a paid seat is {sale['outcome']}"


def check() -> tuple[bool, str]:
    with Site(*SMALL) as site, Site(*SMALL) as restored:
        site.form()
        books, first = Books(site), site.nodes()
        books.sell(site)
        site.must("backup", "--to", site.dir / "archive")
        stale = shutil.copytree(site.desk, site.dir / "stale")
        for number in (4, 5, 6):
            site.must("host", "add", site.host(number), "--spares", "2")
            site.start_new()
        require(eventually(lambda: "18 of 18" in site.must("status")), "the new nodes do not answer")
        time.sleep(3)
        for number in (1, 2, 3):
            site.must("host", "remove", site.host(number))
        cases = [("the latest file", *attempt(site, first, site.desk)), ("the first file", *attempt(site, first, stale))]
        restored.restore(site.dir / "archive")
        cases.append(("a restored file", *attempt(restored, restored.listed(), restored.desk)))
        return tally("formed again", cases)


run(check, limit_s=170)
