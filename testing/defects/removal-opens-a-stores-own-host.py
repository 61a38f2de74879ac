#!/usr/bin/env python3
"""A store's own host must stay its own when one of its nodes is removed.

Without `init`'s line `shared_hosts`, a host is a store's own if the cluster file puts only that store on it, and it has
no coordinator. Healing, splits and `store add` give its spares to no other store. But removed nodes are not counted. So after
`host remove seats-0a`, as for a bad disk, healing copies the ledger to that host, beside the new replica of seats.

In the control that node is not removed.
"""

import json
import re
import sys

sys.dont_write_bytecode = True
from cluster import BINARY, require, run
from operated import eventually
from upgraded import Upgraded


def hosts_of(site, shard):
    groups = json.loads(site.command("status", "--json").stdout)["groups"]
    return next([site.host_of(name) for name in it["members"]] for it in groups if it["name"] == shard)


def gets_the_ledger(removes):
    site = Upgraded(BINARY, "--decision-groups", "1", "--coordinators", "5", "--spares", "2", zones=[""] * 6)
    network = next(iter(site.zones)).rpartition(".")[0]
    site.init += ["--coordinator-hosts", ",".join(f"{network}.{number}" for number in (11, 12, 13))]
    with site:
        file = site.dir / "cluster.toml"
        file.write_text(re.sub(r"\nshared_hosts = .*", "", file.read_text()))
        site.form(("--replace-after-s", "5"))
        own = site.host_of("seats-0a")
        require(own not in hosts_of(site, "payments-0"), "`init` put both stores on the host")
        if removes:
            require(eventually(lambda: site.command("host", "remove", "seats-0a").returncode == 0, 10), "the node was not removed")
        require(own in hosts_of(site, "seats-0"), "seats has left the host")
        site.kill(*site.on(site.host_of("payments-0a")))
        has_it = eventually(lambda: own in hosts_of(site, "payments-0"), 15)
        print(f"seats-0a {'removed' if removes else 'kept'}: seats is on {hosts_of(site, 'seats-0')}, the ledger on {hosts_of(site, 'payments-0')}")
        return has_it


def check():
    require(not gets_the_ledger(removes=False), "control: the host got the ledger")
    has_it = gets_the_ledger(removes=True)
    return not has_it, f"a host that the file gives to seats alone {'has' if has_it else 'does not have'} the ledger"


run(check)
