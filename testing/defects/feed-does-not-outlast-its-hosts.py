#!/usr/bin/env python3
"""A young cursor of the feed must still work after every host of a decision group has been replaced."""

import secrets
import time

from cluster import kv, new_id, require, run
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

        for number in (4, 5, 6):
            site.must("host", "add", site.host(number), "--spares", "2")
            site.start_new()
        require(eventually(lambda: "18 of 18" in site.must("status")), "the new nodes do not answer")
        time.sleep(3)
        for number in (1, 2, 3):
            site.must("host", "remove", site.host(number))
        require(eventually(lambda: len(set(first) & set(site.nodes())) == 0), "the removed nodes did not exit")
        said = read()
        return last in said, said[-150:]


run(check, limit_s=170)
