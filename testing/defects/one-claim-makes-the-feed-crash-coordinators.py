#!/usr/bin/env python3
"""After one claim with a reserved name in `list_in`, each coordinator that serves the feed over HTTP aborts, at every start.

Must hold: a name that begins with `$serde_json::private::` gets 400, a document reads back as it is (docs/api.md), and the
feed gives every commit (docs/backup.md). No request of an application may stop a node.

What happens: `list_in.field` is only checked to be not empty, so a claim can put `$serde_json::private::RawValue` into an
order. It commits. `GET /v1/changes` cannot encode that document, and panics ("a committed document is JSON"). The mirror,
or any Python `changes`, then goes on to the next coordinator, and so ends a majority of them: nothing is sold any more.
The commit stays in the feed, so coordinators that are started again die again, for as long as the reader runs. A read of
the order gives a string in place of the object.

Two scenes: the project's mirror is running; and on a secure cluster, a token for one prefix does it all by itself.
Control: the same with the field `seats`.
"""

import time
from urllib.parse import urlencode

import mirrored
from cluster import Cluster, doc, kv, memory_mb, new_id, require, run, tally

RESERVED = "$serde_json::private::RawValue"


def sale(field, buyer):
    claim = kv("claim", "eve/A", count=2, value=buyer, list_in={"op": 1, "field": field}) | {"from": "free"}
    return {"id": new_id(), "ops": [claim, doc("put", "eve/orders", key=buyer, body={"total": 90})]}


def dead(cluster):
    return [it for it in cluster.replicas(None) if not memory_mb(it.pid, "VmRSS")]


def sells(cluster):
    for coordinator in cluster.replicas(None):
        cluster.coordinator = coordinator
        if cluster.commit([kv("put", "gala/B", key="1", value="ann")], timeout_ms=2000).ok:
            return True
    return False


def load_seats(cluster):
    cluster.must_commit([kv("put", "eve/A", key=f"A-{it:02}", value="free") for it in range(10)])


def with_the_mirror():
    with Cluster() as cluster, mirrored.postgres("-E", "UTF8") as address:
        load_seats(cluster)
        mirrored.start_mirror(cluster, address)
        require(mirrored.until(lambda: mirrored.has_copied(address)), "the mirror did not start")
        require(cluster.call("POST", "/v1/transactions", sale("seats", "first")).ok, "the control's claim failed")
        require(mirrored.until(lambda: mirrored.query(address, "SELECT key FROM orders") == [("first",)]), "the control was not mirrored")
        require(not dead(cluster) and sells(cluster), "the control stopped the cluster")

        reply = cluster.call("POST", "/v1/transactions", sale(RESERVED, "second"))
        time.sleep(5)
        first, was_selling = dead(cluster), sells(cluster)
        cluster.kill(first)
        cluster.restart(first)
        time.sleep(10)
        seen = f"the claim got {reply}; {len(first)} of 3 coordinators died, and sales {'went on' if was_selling else 'stopped'}; "
        seen += f"10 s after their restart {len(dead(cluster))} are dead, and sales {'go on' if sells(cluster) else 'are stopped'}"
        return "with the mirror running", not first, seen


def with_a_small_token():
    with Cluster(secure=True) as cluster:
        load_seats(cluster)
        permissions = ["read:seats:eve/", "write:seats:eve/", "read:orders:eve/", "write:orders:eve/"]
        made = cluster.call("POST", "/v1/tokens", {"app": "promoter", "permissions": permissions})
        require(made.status in (200, 201), f"no token: {made}")
        token = made.body["token"]
        time.sleep(1)

        def feed(after):
            return cluster.call("GET", "/v1/changes?" + urlencode({"after": after, "partition_prefix": "eve/", "wait_ms": 500}), token=token)

        cursor = feed("now").body["through"]
        require(cluster.call("POST", "/v1/transactions", sale("seats", "first"), token=token).ok, "the control's claim failed")
        require(len(feed(cursor).body.get("transactions", [])) == 1 and not dead(cluster), "the control's feed failed")

        reply = cluster.call("POST", "/v1/transactions", sale(RESERVED, "second"), token=token)
        body = cluster.must_read(doc("get", "eve/orders", key="second"))["body"]
        for coordinator in cluster.replicas(None):
            cluster.coordinator = coordinator
            feed(cursor)
        time.sleep(2)
        seen = f"the claim got {reply}; the order reads back as {body!r}; {len(dead(cluster))} of 3 coordinators died"
        return "with a token for one prefix", not dead(cluster) and not isinstance(body, str), seen


run(lambda: tally("scenes in which one claim stopped coordinators", [with_the_mirror(), with_a_small_token()]), limit_s=120)
