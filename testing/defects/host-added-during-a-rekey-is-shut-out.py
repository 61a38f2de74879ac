#!/usr/bin/env python3
"""A host that is added with the new root token during a `rekey` without a stop must be able to join.

The catalog's leader notes the host's authority under the root token of its own cluster file. If it has yet to restart,
that is the old one, so no rekeyed node trusts the host. `host add` reports success, and says that no other host needs
the new file.

In the control the same `host add` comes just after the first round.
"""

import os
import re
import shutil
import socket

import upgraded
from cluster import BINARY, require, run
from operated import eventually

with socket.create_server(("127.0.0.1", 0)) as probe:
    upgraded.BASE_PORT = BASE_PORT = ("--base-port", str(probe.getsockname()[1]))


def joins(is_during_the_round):
    with upgraded.Upgraded(BINARY, "--spares", "0", "--decision-groups", "1", stores=["seats:kv:1"]) as site:
        site.form()
        file, keys, desk = site.dir / "cluster.toml", site.dir / "keys", site.dir / "desk"
        hosts, new_host = list(site.zones), re.sub(r"\d+$", "9", next(iter(site.zones)))
        monitor = site.must("token", "create", "--app", "restarts", "monitor").strip()
        status = lambda: site.call("GET", "/v1/status", token=monitor).body

        def add_host():
            words = ["host", "add", new_host, "--coordinators", "1", *BASE_PORT, "--cluster", desk / "cluster.toml"]
            return eventually(lambda: site.command(*words).returncode == 0, 10)

        def restart(host, *options):
            require(eventually(lambda: site.command("status", "--before-restart", host, "--token", monitor).returncode == 0), "no restart is allowed")
            site.stop(*site.on(host))
            site.start(*site.on(host), options=options)

        os.rename(keys, site.dir / "old-keys")
        site.must("rekey", "--cluster", file)
        old, new = ((it / "nodes-ca.crt").read_text() for it in (site.dir / "old-keys", keys))
        file.write_text(file.read_text().replace(new, new + old))
        (keys / "ca.crt").write_text(new + old)
        shutil.copytree(keys, desk / "keys")
        shutil.copy(file, desk)

        # The catalog's usual leader is on the last host to restart.
        preferred = re.search(r'catalog = \[\s*"(.*?)"', file.read_text())[1]
        hosts.sort(key=lambda host: host == site.host_of(preferred))
        for host in hosts[:2]:
            restart(host, "--keys", "old-keys")
        require(eventually(lambda: status().get("groups", [{}])[0].get("leader") == preferred), "the catalog has another leader")
        is_added = is_during_the_round and add_host()
        restart(hosts[2], "--keys", "old-keys")
        require(is_added or add_host(), "`host add` failed")
        for host in hosts:
            restart(host)
        require(eventually(site.is_sound), "the second round did not end well")

        name = re.search(rf'name = "(.*)"\npeer = "{re.escape(new_host)}:', (desk / "cluster.toml").read_text())[1]
        site.start(name, options=("--cluster", desk / "cluster.toml"))
        has_joined = eventually(lambda: any(it["name"] == name and it["status"] for it in status().get("nodes", [])), 15)
        require(site.is_up(name), f"the added node did not start: {site.log(name)[-300:]}")
        return has_joined


def check():
    require(joins(is_during_the_round=False), "the control's host did not join")
    print("control: a host that is added after the first round joins")
    has_joined = joins(is_during_the_round=True)
    return has_joined, f"a host that is added during the first round {'joins' if has_joined else 'is shut out'}"


run(check, limit_s=170)
