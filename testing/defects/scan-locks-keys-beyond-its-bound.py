#!/usr/bin/env python3
"""While a decision group is down, shards serve every key but those of its transactions (docs/recovery.md).

A scan's locks ignore its `before`, and run on to the end of its partition. Here a buyer looks at row A and takes a
seat in it, and the decision group dies before it decides. Nothing in row Z can then be sold. A scan of row 0, which
ends before A, gets no answer either.

In the control, the buyer's row is in another partition.
"""

from closed_group import Scene
from cluster import kv, require, run, tally


def row(partition, name):
    return kv("scan", partition, after=name, before=name + "~")


def buy(partition, seat):
    return kv("put", partition, key=seat, value="sold", **{"if": "absent"})


def trial(buyers_partition):
    with Scene("seats:kv:1") as site:
        site.form()
        reads = [row(buyers_partition, "A")]
        snapshot = site.call("/v1/reads", {"reads": reads})["snapshot"]
        site.stop_the_deciders("seats-0", {"snapshot": snapshot, "reads": reads, "ops": [buy(buyers_partition, "A1")]})
        require(site.commit(buy("gala", "01")) == "committed", "control: a seat before row A cannot be sold")
        sales = [site.commit(buy("gala", f"Z{it}")) for it in range(3)]
        page = site.call("/v1/reads", {"reads": [row("gala", "0")]})
        return [
            ("three sales in row Z", sales == ["committed"] * 3, sales),
            ("a scan of row 0", "results" in page, page.get("status", 200)),
        ]


def check():
    gone, why = tally("control", trial("jazz"))
    require(gone, why)
    return tally("held up by a transaction that neither read nor wrote their keys", trial("gala"))


run(check, limit_s=120)
