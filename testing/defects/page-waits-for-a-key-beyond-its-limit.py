#!/usr/bin/env python3
"""While a decision group is down, shards serve every key but those of its transactions (docs/recovery.md).

One plain sale, of seat 250 of 500, is in doubt. A read of the first ten seats then gets 504, and so does one of the
last ten, though neither page comes near that seat.

The controls are the same pages before the outage, and with a bound during it.
"""

from closed_group import Scene
from cluster import kv, require, run, tally


def page(site, name, **fields):
    answer = site.call("/v1/reads", {"reads": [kv("scan", "gala", limit=10, **fields)]})
    return name, "results" in answer, answer.get("status", 200 if answer else "no answer")


def check():
    with Scene("seats:kv:1") as site:
        site.form()
        stocked = site.commit(*(kv("put", "gala", key=f"{it:03}", value="free") for it in range(500)))
        require(stocked == "committed", f"the seats were not stocked: {stocked}")
        pages = lambda: [page(site, "the first ten"), page(site, "the last ten", reverse=True)]
        require(*tally("control", pages()))
        site.stop_the_deciders("seats-0", {"ops": [kv("put", "gala", key="250", value="sold")]})
        bounded = [page(site, "the last ten after 250", after="250", reverse=True)]
        require(*tally("control", bounded))
        return tally("pages that waited for a seat beyond their end", pages())


run(check, limit_s=120)
