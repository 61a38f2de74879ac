#!/usr/bin/env python3
"""An archiver under a supervisor must archive the commits that follow a `rekey` that is made as the manual says.

docs/backup.md: "Run `archive` under a supervisor". docs/security.md has the three rounds of a `rekey` without a stop, and names
the nodes, the clients and `status`, but not the archiver.

The archiver reads the root token and the authority once. After the first round every call gets 401, which it takes for a passing
setback. It neither reads its files again, though they have the new keys, nor ends, so no supervisor restarts it.
Nothing more is archived. When it is at last stopped, it exits with 0.

In the control the nodes are restarted as often, with the same keys.
"""

import os
import re
import socket
import subprocess

import upgraded
from cluster import BINARY, kv, require, run
from operated import eventually

with socket.create_server(("127.0.0.1", 0)) as probe:
    upgraded.BASE_PORT = ("--base-port", str(probe.getsockname()[1]))


def is_archived(does_rekey):
    with upgraded.Upgraded(
        BINARY, "--spares", "0", "--decision-groups", "1", stores=["seats:kv:1"]
    ) as site:
        site.form()
        file, keys = site.dir / "cluster.toml", site.dir / "keys"
        monitor = site.must("token", "create", "--app", "restarts", "monitor").strip()

        def supervise():
            if not site.is_up("archiver"):
                with open(site.dir / "archiver.log", "a") as log:
                    site.children["archiver"] = subprocess.Popen(
                        [BINARY, "archive", "--to", "place"],
                        cwd=site.dir,
                        env=site.environment,
                        stdout=log,
                        stderr=log,
                    )

        def restart_each_host(*options):
            for host in site.zones:
                require(
                    eventually(
                        lambda: (
                            site.command(
                                "status", "--before-restart", host, "--token", monitor
                            ).returncode
                            == 0
                        )
                    ),
                    "no restart is allowed",
                )
                site.stop(*site.on(host))
                site.start(*site.on(host), options=options)
                supervise()

        def reaches(timestamp):
            supervise()
            found = re.search(
                r"No commit after (\w+)", site.command("archive", "verify", "place").stdout
            )
            return found and found[1] >= timestamp

        sell = lambda: site.must_commit([kv("add", "p", key="n", delta=1)])["timestamp"]
        sale = sell()
        require(eventually(lambda: reaches(sale)), "the first sale was not archived")
        final = file.read_text()
        if does_rekey:
            os.rename(keys, site.dir / "old-keys")
            site.must("rekey")
            final, (old, new) = (
                file.read_text(),
                ((it / "nodes-ca.crt").read_text() for it in (site.dir / "old-keys", keys)),
            )
            file.write_text(final.replace(new, new + old))
            (keys / "ca.crt").write_text(new + old)
        restart_each_host("--keys", "old-keys" if does_rekey else "keys")
        restart_each_host()
        file.write_text(final)
        restart_each_host()
        require(eventually(site.is_sound), "the last round did not end well")
        sale = sell()
        if not (is_there := eventually(lambda: reaches(sale), 60)):
            print(f"the archiver still runs, and says: {site.log('archiver').splitlines()[-1]}")
        return is_there


def check():
    require(is_archived(does_rekey=False), "the control's last sale was not archived")
    is_there = is_archived(does_rekey=True)
    return (
        is_there,
        f"a sale after the rekey is {'archived' if is_there else 'not archived within a minute'}",
    )


run(check, limit_s=300)
