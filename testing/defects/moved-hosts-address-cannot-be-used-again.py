#!/usr/bin/env python3
"""`host add` needs no restart of other hosts, also for an address that a moved machine has left.

The catalog's leader takes a moved node's word for its host, but looks for addresses that are listed twice in the cluster
file that it started with. So it refuses the new host, and names an address that no current file has twice.

In the control the coordinators are restarted first, which the manual does not ask for."""

import json
import sys

sys.dont_write_bytecode = True
from cluster import BINARY, require, run
from operated import eventually
from upgraded import BASE_PORT, Upgraded


def is_sound(site):
    """Only the command can reach a moved coordinator, whose certificate names its old address."""
    status = site.command("status")
    return status.returncode == 0 and all(
        "all sound" in line for line in status.stdout.split("\n\n")[0].splitlines()[1:]
    )


def add_at_the_old_address(restarts_coordinators):
    with Upgraded(BINARY, "--spares", "0", "--decision-groups", "1") as site:
        site.form()
        groups = {
            group["name"]: group for group in json.loads(site.must("status", "--json"))["groups"]
        }
        old = next(host for host in site.zones if host != site.host_of(groups["catalog"]["leader"]))
        new, names, file = old.rsplit(".", 1)[0] + ".99", site.on(old), site.dir / "cluster.toml"
        site.stop(*names)
        file.write_text(file.read_text().replace(f'"{old}:', f'"{new}:'))
        site.start(*names)
        for name in [
            name
            for name in site.nodes()
            if restarts_coordinators and name.startswith("coordinator")
        ]:
            require(eventually(lambda: is_sound(site)), "the cluster is not sound")
            site.stop(name)
            site.start(name)
        require(eventually(lambda: is_sound(site)), "the cluster is not sound after the move")
        result = site.command("host", "add", old, "--spares", "1", *BASE_PORT)
        return (
            result.returncode == 0,
            f"`host add` of the old address exits with {result.returncode} {result.stderr}".strip(),
        )


def check():
    right, seen = add_at_the_old_address(True)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return add_at_the_old_address(False)


run(check, limit_s=120)
