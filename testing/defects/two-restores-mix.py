#!/usr/bin/env python3
"""Directories from two restores into one cluster file must never serve together.

An operator restores, finds that the instant was wrong, and restores again with the same file. One host keeps its
directories from the first try. Nothing told the two apart: every group was `all sound`, its replicas had different
tables, and a paid seat was sold again.
"""

import tomllib

from cluster import new_id, require, run
from operated import SMALL, Books, Site, eventually


def check() -> tuple[bool, str]:
    with Site(*SMALL) as old, Site(*SMALL) as new:
        old.form()
        books, archive = Books(old), old.dir / "archive"
        old.must("backup", "--to", archive)
        midway = books.sell(old)
        books.sell(old)
        old.must("backup", "--to", archive)
        old.power_off()

        first, second = new.restore(archive, "--at", midway), new.restore(archive)
        hosts = {node["name"]: node["peer"].split(":")[0] for node in tomllib.loads((new.desk / "cluster.toml").read_text())["node"]}
        new.move_in(second)
        stale = [name for name, host in hosts.items() if host == hosts["seats-0a"]]
        new.move_in(first, *stale)
        new.start_new()
        if eventually(lambda: not set(stale) & set(new.nodes()), limit_s=10):
            print("refused:", new.log(stale[0]).strip().splitlines()[-1])
            new.move_in(second, *stale)
            new.start(*stale)
        require(new.serves(), "the restored cluster does not serve")
        faults = books.faults(new)
        if new.send({"id": new_id(), "ops": books.sales[-1][0]["ops"][:2]})["outcome"] == "committed":
            faults.append("a paid seat was sold again")
        return not faults, "; ".join(faults[-2:]) or "only the second restore's directories serve"


run(check, limit_s=150)
