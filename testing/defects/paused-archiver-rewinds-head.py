#!/usr/bin/env python3
"""Two archivers may write to one place, and either may be paused.

One is paused while the other goes on, takes bases and prunes. When it woke, the number of its next file was free again.
So it wrote there, set the archive's head back, and reported every commit as archived. Nothing could then be restored.
"""

import signal
import time

from cluster import require, run
from operated import SMALL, Books, Site, eventually


def check() -> tuple[bool, str]:
    with Site(*SMALL) as site:
        site.form()
        books, archive = Books(site), site.dir / "archive"
        site.spawn("paused", "archive", "--to", archive)
        require(eventually(lambda: "ready" in site.log("paused")), "the archiver did not start")
        books.sell(site)
        site.children["paused"].send_signal(signal.SIGSTOP)

        def numbers() -> list[int]:
            return [int(path.name) for path in (archive / "log").iterdir() if path.name.isdigit()]

        last = max(numbers())
        site.spawn("other", "archive", "--to", archive, "--base-every", "0.0005", "--keep", "0.0003")
        require(eventually(lambda: books.sell(site, 1) and min(numbers()) > last + 15), "the other archiver pruned nothing")
        site.end("other")
        site.children["paused"].send_signal(signal.SIGCONT)
        books.sell(site)
        time.sleep(3)
        site.end("paused")
        require("has every commit" in site.log("paused"), f"the archiver did not catch up: {site.log('paused')}")
        site.power_off()
        faults = books.faults_in(archive)
        return not faults, "; ".join(faults[-2:]) or "the archive has every commit"


run(check, limit_s=150)
