#!/usr/bin/env python3
"""An archiver that reports every commit as archived must have archived them.

A restore is rehearsed, archiver and all, and later made in earnest with the same cluster file and the same place.
The rehearsal's timestamps were higher. So the archiver copied nothing, and said that it had every commit.
"""

from cluster import require, run
from operated import SMALL, Books, Site, eventually


def check() -> tuple[bool, str]:
    with Site(*SMALL) as old, Site(*SMALL) as new:
        old.form()
        books, backup, archive = Books(old), old.dir / "backup", new.dir / "archive"
        old.must("backup", "--to", backup)
        old.power_off()

        new.move_in(new.restore(backup))
        new.start_new()
        for _ in range(4):  # Each start raises the timestamps.
            require(new.serves(), "the rehearsal does not serve")
            new.must("backup", "--to", archive)
            new.start(*new.power_off())
        nodes = new.power_off()

        new.move_in(new.restore(backup))
        new.install(*nodes)
        new.start(*nodes)
        require(new.serves(), "the second restore does not serve")
        new.spawn("archiver", "archive", "--to", archive)
        require(eventually(lambda: any(word in new.log("archiver") for word in ("ready", "error"))), "the archiver is silent")
        books.sell(new)
        new.end("archiver")
        if "has every commit" not in new.log("archiver"):
            return True, f"the archiver claims nothing: {new.log('archiver').strip()}"
        new.power_off()
        faults = books.faults_in(archive)
        return not faults, "; ".join(faults[-2:]) or "the archive has every commit"


run(check, limit_s=150)
