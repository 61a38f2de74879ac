#!/usr/bin/env python3
"""`host remove` removes only the host that it names, and no host gets two replicas of a group.

A machine gets another address as docs/recovery.md says: the cluster file is edited and copied to every host, and that
machine's nodes are restarted. `status` shows them at the new address, all sound. But the catalog's leader goes by the
file that it started with, and takes the two addresses for two hosts.

1. The operator removes the old address, where no node is. The command says that it has been removed, and lists no node.
   The cluster then empties the live machine, whose nodes delete their data and exit for good.
2. The operator gives the new address spares, and a replica elsewhere dies. It is healed onto the moved machine, which
   has another of that shard. The loss of that one machine then stops the shard, and can lose its commits.

In the controls the coordinators are restarted first, which the manual does not ask for."""

import json
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, require, run, tally
from operated import eventually
from upgraded import Upgraded

HEALING = ("--replace-after-s", "5")


def groups(site):
    return {group["name"]: group for group in json.loads(site.command("status", "--json").stdout)["groups"]}


def is_sound(site):
    """Only the command can reach a moved coordinator, whose certificate names its old address."""
    status = site.command("status")
    return status.returncode == 0 and all("all sound" in line for line in status.stdout.split("\n\n")[0].splitlines()[1:])


def move_a_host(site, restarts_coordinators):
    """It is one that has a replica of the seats, and does not lead the catalog. Returns its two addresses."""
    site.form(HEALING)
    time.sleep(3)
    before = groups(site)
    old = next(host for host in map(site.host_of, before["seats-0"]["members"]) if host != site.host_of(before["catalog"]["leader"]))
    new, names, file = old.rsplit(".", 1)[0] + ".99", site.on(old), site.dir / "cluster.toml"
    site.stop(*names)
    file.write_text(file.read_text().replace(f'"{old}:', f'"{new}:'))
    site.start(*names, options=HEALING)
    for name in [name for name in site.nodes() if restarts_coordinators and name.startswith("coordinator")]:
        require(eventually(lambda: is_sound(site)), "the cluster is not sound")
        site.stop(name)
        site.start(name, options=HEALING)
    require(eventually(lambda: is_sound(site)), "the cluster is not sound after the move")
    time.sleep(3)
    return old, new


def remove_the_old_address(restarts_coordinators):
    with Upgraded(BINARY, "--spares", "2", "--decision-groups", "1", zones=[""] * 4) as site:
        old, new = move_a_host(site, restarts_coordinators)
        result = site.command("host", "remove", old)
        exited = lambda: [name for name in site.on(new) if site.children[name].poll() == 3]
        eventually(lambda: exited() == site.on(new), 15)
        said = (result.stdout or result.stderr).strip().replace(old, "OLD")
        return not exited(), f'"{said}", and {len(exited())} of the {len(site.on(new))} nodes at the new address have exited for good'


def heal(restarts_coordinators):
    with Upgraded(BINARY, "--spares", "0", "--decision-groups", "1") as site:
        _, new = move_a_host(site, restarts_coordinators)
        site.must("host", "add", new, "--spares", "1", "--coordinators", "0", "--base-port", "26100")
        site.start(options=HEALING)
        site.kill(next(name for name in groups(site)["seats-0"]["members"] if site.host_of(name) != new))
        together = lambda: [name for name in groups(site)["seats-0"]["members"] if site.host_of(name) == new]
        eventually(lambda: len(together()) > 1, 15)
        return len(together()) == 1, f"the moved machine has {len(together())} of the shard's 3 replicas"


def check():
    scenes = [("`host remove` of the old address", remove_the_old_address), ("healing", heal)]
    for name, scene in scenes:
        right, seen = scene(True)
        require(right, f"control, {name}: {seen}")
        print(f"control, {name}: {seen}")
    return tally("wrong", [(name, *scene(False)) for name, scene in scenes])


run(check, limit_s=170)
