#!/usr/bin/env python3
"""In the TypeScript client a document that is read and written back keeps every digit, and nothing that JSON would empty is stored.

A price such as 19.90 is read as an `ExactNumber`, whose only field is `text`. `structuredClone`, the usual way to copy a
document before changing it, drops the class. The order then commits with `{"text":"19.90"}` as its total.
And an object that keeps its content in private fields commits as `{}`.

The controls are the same order without the copy, a copied one whose total is 19.95, and a `Map`, which is refused.
"""

import json
import subprocess
import tempfile
from pathlib import Path

import built_clients
from cluster import Cluster, doc, require, run, tally

PROGRAM = """
import { Client, Documents, parseJson } from "ledgerline";

class Money {
  #pence = 1990;
  get pence() { return this.#pence; }
}
const [client, orders] = [new Client(), new Documents("orders")];
const cases = {
  plain: ["19.90", (it) => it],
  uneven: ["19.95", structuredClone],
  map: ["19.90", () => ({ total: new Map([["pence", 1990]]) })],
  "a copied order": ["19.90", structuredClone],
  "private fields": ["19.90", () => ({ total: new Money() })],
};
for (const [key, [total, copy]] of Object.entries(cases)) {
  await client.commit([orders.put("p", key, parseJson(`{"state":"paid","total":${total}}`))]);
  await client.transact(async (txn) => {
    const order = copy((await txn.read(orders.get("p", key))).value);
    order.state = "printed";
    txn.write(orders.put("p", key, order));
  }).catch(() => {});
}
client.close();
"""


def check():
    with tempfile.TemporaryDirectory() as folder:
        command = built_clients.typescript(Path(folder), PROGRAM)
        with Cluster() as cluster:
            subprocess.run(command, env=built_clients.settings(cluster), timeout=40, check=True)
            stored = {it["key"]: it["body"] for it in cluster.must_read(doc("scan", "p"))["items"]}
    controls = [tuple(stored.pop(key).values()) for key in ("plain", "uneven", "map")]
    require(controls == [("printed", 19.9), ("printed", 19.95), ("paid", 19.9)], f"a control failed: {controls}")
    cases = [(key, it["total"] == 19.9, f"stored is {json.dumps(it)}") for key, it in stored.items()]
    return tally("totals that were spoiled in silence", cases)


run(check, limit_s=85)
