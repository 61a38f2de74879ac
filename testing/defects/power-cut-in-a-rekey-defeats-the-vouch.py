#!/usr/bin/env python3
"""After a power cut, `vouch --rebooted --yes` must let a majority go on, or else `status` must say why not.

The power goes in the first round of a `rekey` without a stop, when one host of three has the new cluster file, and so the new
root token. That host and a second come back. `status` takes a coordinator that refuses its token for one that is away, and says to
start it. The vouch fails with either token, and with both in turn.

In the control there is no `rekey`.
"""

import shutil
import time
import tomllib

from cluster import BINARY, kv, require, run
from operated import SMALL, eventually
from upgraded import Upgraded


def begin_rekey(site, host):
    """The first round of docs/security.md, for one host. Returns the new root token."""
    file, keys = site.dir / "cluster.toml", site.dir / "keys"
    authority = lambda: tomllib.loads(file.read_text())["security"]["authority"]
    shutil.copy(file, site.dir / "old.toml")
    old = authority()
    keys.rename(site.dir / "old-keys")
    site.must("rekey")
    file.write_text(file.read_text().replace(authority(), authority() + old))
    keys.rename(site.dir / "new-keys")
    (site.dir / "old-keys").rename(keys)
    site.stop(*site.on(host))
    site.start()
    return (site.dir / "new-keys/root.token").read_text().strip()


def recovers(rekeys):
    with Upgraded(BINARY, *SMALL) as site:
        site.form()
        site.must_commit([kv("put", "gala", key="1", value="ann")])
        first, second, _ = site.zones
        tokens = {"old": (site.dir / "keys/root.token").read_text().strip()}
        if rekeys:
            tokens["new"] = begin_rekey(site, first)
            time.sleep(3)
        site.kill(*site.children)
        shutil.rmtree(site.dir / "run")
        (site.dir / "run").mkdir(mode=0o700)
        site.start(*site.on(first))
        site.start(*site.on(second), options=("--cluster", "old.toml") if rekeys else ())
        time.sleep(5)
        told = ""
        for name, token in tokens.items():
            site.environment["LEDGERLINE_TOKEN"] = token
            if rekeys:
                status = site.command("status")
                told += status.stdout + status.stderr
                print(f"status with the {name} token:", *(line for line in status.stdout.splitlines() if "catalog waits" in line))
            result = site.command("vouch", "--rebooted", "--yes")
            print(f"{'rekey' if rekeys else 'control'}, {name} token: exit {result.returncode}: {(result.stdout + result.stderr).splitlines()[-1]}")
        serves = lambda: any(site.call("POST", "/v1/reads", {"reads": [], "timeout_ms": 500}, it).ok for it in tokens.values())
        if eventually(serves, 10) or rekeys and "token" in told:
            return True
        site.stop(*site.on(second))
        site.start(*site.on(second))
        time.sleep(3)
        site.command("vouch", "--rebooted", "--yes")
        print("with one cluster file on both hosts, and another vouch, it serves:", bool(eventually(serves, 10)))
        return False


def check():
    require(recovers(False), "the control did not recover")
    gone = recovers(True)
    return gone, "the vouch worked, or `status` blamed the token" if gone else "a majority is up and only rebooted, but `status` denies that and the vouch fails"


run(check, limit_s=89)
