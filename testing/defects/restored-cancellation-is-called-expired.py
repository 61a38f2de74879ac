#!/usr/bin/env python3
"""In a restored cluster, an id that was aborted is answered as before.

An administrator's `resolve` of an id that its application has cancelled logs a second cancellation, for every
application, and is answered from that one. After a restore, that one counts as of an id whose outcome may be lost. So the
first such `resolve` says that the outcome is no longer known, although the cluster has it.

The controls are the same call before the restore, and the application's own call after it.
"""

from clocked import Clocked
from cluster import new_id, require, run
from operated import SMALL

ABORTED = 3


def check():
    with Clocked(*SMALL) as old, Clocked(*SMALL) as new:
        old.form()
        require(old.serves(), "the cluster does not serve")
        own = ("--token", old.must("token", "create", "--app", "shop", "write:seats").strip())
        first, second, admin = new_id(), new_id(), ("--as-app", "shop")
        for id, who in ((first, own), (second, own), (first, admin)):
            require(old.command("resolve", id, *who).returncode == ABORTED, "the control before the restore failed")
        old.must("backup", "--to", old.dir / "backup")
        new.move_in(new.restore(old.dir / "backup"))
        new.start_new()
        require(new.serves(), "the restored cluster does not serve")
        require(new.command("resolve", second, *own).returncode == ABORTED, "the control after the restore failed")
        said = new.command("resolve", second, *admin)
        return said.returncode == ABORTED, f"`resolve --as-app` of a cancelled id exits with {said.returncode}: {(said.stdout + said.stderr).strip()}"


run(check)
