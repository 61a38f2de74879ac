#!/usr/bin/env python3
"""A restored cluster must expire another restore's cursors, and not answer them with "nothing new".

One backup is restored twice. A reader of a ledger's entries has a cursor from the restore that drew the later terms, and goes
on in the other. It gets 200 and no entries, whatever is paid. In the control the feed is given the same cursor."""

from archived import Local, command, last_line
from cluster import ledger, require, run, tally, transfer


def check():
    with Local() as first:
        first.must_commit([ledger("open", "ann", overdraft=True), ledger("open", "gala")])
        first.must("backup", "--to", first.dir / "backup")
        first.kill(first.nodes)
        for name in "ab":
            restored = command("restore", "--from", first.dir / "backup", "--dir", first.dir / name)
            require(restored.returncode == 0, f"a restore failed: {last_line(restored)}")
        stamps = {}
        for name in "ab":
            with Local(restored=first.dir / name) as cluster:
                stamps[name] = cluster.commit_for_sure([transfer("ann", "gala", 1)])
        cursor = max(stamps.values())
        with Local(restored=first.dir / min(stamps, key=stamps.get)) as cluster:
            cluster.commit_for_sure([transfer("ann", "gala", 4500)])
            feed = cluster.call("GET", f"/v1/changes?after={cursor}")
            require(feed.status == 410, f"the control got {feed}")
            print(f"control, the feed: {feed}")
            page = cluster.read([ledger("entries", "gala", after=cursor)])
            seen = f"{page} {page.body.get('results', '')}"
            return tally("a payment was hidden", [("entries after the other restore's cursor", page.status == 410, seen)])


run(check)
