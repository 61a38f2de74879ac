#!/usr/bin/env python3
"""A cursor of the feed must not be called expired while a replica that has its changes is only away.

A new member of a decision group has no changes from before it joined. When two of three were new and the third was down,
the feed answered 410, which tells a consumer to give up its place. The same cursor worked again once the third was back.
"""

import secrets
import time

from cluster import kv, new_id, require, run, tally
from operated import SMALL, Books, Site, eventually


def check() -> tuple[bool, str]:
    with Site(*SMALL) as site:
        site.form()
        books, first = Books(site), site.nodes()
        site.spawn("feed", "changes", "--follow")
        cursor, last = books.sell(site), books.sell(site)
        # With less log than this, a new member is sent all of it instead of a table.
        for _ in range(150):
            ops = [kv("put", "bulk", key=str(key), value=secrets.token_urlsafe(40_000)) for key in range(18)]
            require(site.send({"id": new_id(), "ops": ops})["outcome"] == "committed", "a large write failed")

        def read() -> str:
            result = site.command("changes", "--after", cursor, "--stores", "payments", limit_s=8)
            return (result.stdout + result.stderr).strip()

        for number in (4, 5):
            site.must("host", "add", site.host(number), "--spares", "2")
            site.start_new()
        require(eventually(lambda: "15 of 15" in site.must("status")), "the new nodes do not answer")
        time.sleep(3)
        for number in (1, 2):
            site.must("host", "remove", site.host(number))
        require(eventually(lambda: len(set(first) & set(site.nodes())) == 3), "the removed nodes did not exit")
        require(last in read(), "the last of the first hosts does not have the changes")

        survivors = set(first) & set(site.nodes())
        site.stop(*survivors)
        away = read()
        site.start(*survivors)
        is_back = eventually(lambda: last in read())
        return tally("wrong", [("while it is away", "is older" not in away, away[-120:]), ("once it is back", is_back, read()[-60:])])


run(check, limit_s=170)
