#!/usr/bin/env python3
"""`home` and `status` must not say that every group is led at home while leaders are in zones that are no homes.

docs/regions.md: `home` "returns once the leaders are there", and `status`, `ledgerline_leads_away` and an alert "name groups
that are led elsewhere".

A group counts as away only if it has a member in a better home than its leader's. One with no member in any home never does.
So after `host add` in a new region, `home` to that region succeeds at once, with no leader there. It has also ended the earlier
homes, so the leaders spread over all the old regions, and nothing says so.

The control moves the home to a region that has members.
"""

import re
import socket
import time

from cluster import require, run
from fleet import Fleet
from operated import eventually


def check():
    with Fleet(3, "--decision-groups", "2", "--spares", "0", "--home", "z1") as fleet:

        def move_to(zone):
            """The groups that are led elsewhere, if `home` and `status` say that none is."""
            result = fleet.command("home", zone, "--timeout-s", 15)
            time.sleep(8)
            status = fleet.command("status").stdout
            leaders = {
                row.split()[0]: next(it for it in row.split()[1:] if it in fleet.api)
                for row in status.split("\n\n")[0].splitlines()[1:]
            }
            zones = {group: f"z{fleet.host_of(leader) % 3}" for group, leader in leaders.items()}
            print(
                f"`home {zone}` exits with {result.returncode}, and `status` says: {re.search('Homes.*', status)[0]}\n  The leaders are in {zones}"
            )
            is_claimed = result.returncode == 0 or f"Homes: {zone}. Every group is led at home" in status
            return [group for group, it in zones.items() if is_claimed and it != zone], is_claimed

        require(move_to("z2") == ([], True), "the control failed")
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = min(probe.getsockname()[1], 65_000)
        fleet.must("host", "add", f"{fleet.host(4)}@south", "--base-port", port)
        new = [name for name in fleet.listed() if name not in fleet.children]
        fleet.install(*new)
        fleet.start(*new)
        require(eventually(fleet.is_sound), "the cluster is not sound")
        elsewhere, _ = move_to("south")
        return not elsewhere, f"{len(elsewhere)} groups are said to be led at home, and are not"


run(check, limit_s=150)
