#!/usr/bin/env python3
"""A cluster whose first hosts have all been replaced must still be one cluster.

`changes --follow` went on calling only the removed coordinators. And if the removed nodes were started on empty disks,
`bootstrap` formed a second, empty cluster of them. The cluster file lists both, so paid sales were answered as aborted.
"""

import shutil
import time

from cluster import require, run, tally
from operated import SMALL, Books, Site, eventually


def check() -> tuple[bool, str]:
    with Site(*SMALL) as site:
        site.form()
        books, first = Books(site), site.nodes()
        site.spawn("feed", "changes", "--follow")
        books.sell(site)
        for number in (4, 5, 6):
            site.must("host", "add", site.host(number), "--spares", "2")
            site.start_new()
        require(eventually(lambda: "18 of 18" in site.must("status")), "the new nodes do not answer")
        time.sleep(3)
        for number in (1, 2, 3):
            site.must("host", "remove", site.host(number))
        last = books.sell(site)
        cases = [("the feed", eventually(lambda: last in site.log("feed"), limit_s=20), site.log("feed")[-100:].strip())]

        require(eventually(lambda: not set(first) & set(site.nodes())), "the removed nodes did not exit")
        for name in first:
            shutil.rmtree(site.dir / "data" / name)
        site.start(*site.power_off(), *first)
        require(site.serves(), "the cluster does not serve after a power cut")
        said = site.command("bootstrap", "--if-new")
        cases.append(("bootstrap", "Formed" not in said.stdout, (said.stdout + said.stderr).strip()))
        faults = books.faults(site)
        cases.append(("the books", not faults, faults[-1:]))
        return tally("wrong", cases)


run(check, limit_s=170)
