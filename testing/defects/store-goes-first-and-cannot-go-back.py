#!/usr/bin/env python3
"""A host that is upgraded must be able to go back until `upgrade finish`.

c05bddb9 ($LEDGERLINE_RELEASED) runs a cluster that began on an earlier release, and whose upgrade was never finished.
One store node is upgraded before any coordinator. Then it is rolled back, or the rest follow. Either way `upgrade finish`
must succeed, which takes every node. `status` would not show that the others refuse one.
"""

import os
import re

from cluster import BINARY, kv, require, run, tally
from operated import eventually
from upgraded import Upgraded

RELEASED = os.path.abspath(os.environ.get("LEDGERLINE_RELEASED", "target/released/ledgerline"))


def restart(cluster, name, program):
    cluster.stop(name)
    cluster.program = program
    cluster.start(name)


def finishes(goes_back):
    with Upgraded(RELEASED) as cluster:
        file = cluster.dir / "cluster.toml"
        file.write_text(re.sub(r"(?m)^first_version = \d+", "first_version = 14", file.read_text()))
        cluster.form()
        cluster.must_commit([kv("put", "gala", key="1", value="sold")])
        store = next(name for name in cluster.nodes() if name.startswith("seats"))
        restart(cluster, store, BINARY)
        require(eventually(lambda: "upgrade finish" in cluster.log(store), 10), "its log gives no advice")
        if goes_back:
            restart(cluster, store, RELEASED)
        for name in sorted(cluster.nodes().keys() - {store}) if not goes_back else []:
            require(eventually(lambda: cluster.command("status", "--before-restart", name).returncode == 0), f"{name} may not restart")
            restart(cluster, name, BINARY)
        results = []
        is_finished = eventually(lambda: results.append(cluster.command("upgrade", "finish")) or results[-1].returncode == 0, 20)
        cluster.must_commit([kv("check", "gala", key="1", **{"if": {"equals": "sold"}})])
        return is_finished, (results[-1].stdout + results[-1].stderr).strip()


def check():
    return tally("wrong", [("it goes back", *finishes(goes_back=True)), ("the rest follow", *finishes(goes_back=False))])


run(check, 200)
