#!/usr/bin/env python3
"""Every backup that `verify` calls intact must restore.

`store add` takes names from which `init` and `restore` cannot make a secure cluster: one that differs from another only
by case, as after a slip of the shift key, or one that begins with `-`. A store cannot be removed. From then on `backup`
and `verify` succeed, but `restore` fails, and so does the `init` that `restore --into` needs.

The control adds a store with another name. A case also passes if `store add` refuses the name."""

import sys

sys.dont_write_bytecode = True
from cluster import BINARY, kv, require, run, tally
from upgraded import Upgraded


def scene(name):
    with Upgraded(BINARY, "--spares", "1", "--decision-groups", "1") as site:
        site.form()
        site.must_commit([kv("put", "gala", key="1", value="sold")])
        if site.command("store", "add", "--", f"{name}:kv:1").returncode != 0:
            return True, "the name was refused"
        site.must("backup", "--to", "archive")
        require("intact" in site.must("archive", "verify", "archive"), "the archive is not intact")
        local = site.command("restore", "--from", "archive", "--dir", "local")
        (site.dir / "new").mkdir()
        other = site.command(*site.init, f"--store={name}:kv:1", "--out", "new/cluster.toml")
        if other.returncode == 0:
            other = site.command("restore", "--from", "archive", "--into", "new/cluster.toml", "--dir", "new/restored")
        errors = [result.stderr.strip() for result in (local, other) if result.returncode != 0]
        return not errors, "; ".join(errors) or "restored"


def check():
    seen = scene("gifts")[1]
    require(seen == "restored", f"control: {seen}")
    print(f"control: {seen}")
    return tally("backups that cannot be restored", [(f"store add {name}", *scene(name)) for name in ("Seats", "-gifts")])


run(check, limit_s=120)
