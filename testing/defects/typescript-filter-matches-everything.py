#!/usr/bin/env python3
"""In the TypeScript client, a filter whose value is `undefined` matches every document.

Must hold: "A document matches `where` if each of those top-level fields is equal in it", and the client refuses
"what JSON would empty" (sdk/typescript/README.md).

What happens: `stringifyJson` leaves out such a member, so `{ email: request.email }` with no such property is sent as `{}`.
The scan gives all the partition's orders with no warning, and a transaction that cancels "this buyer's orders" cancels everybody's.
A function or a symbol does the same, as when a getter's brackets are forgotten.

Controls: a filter with an address cancels one order, and one with `null` none.
"""

import json
import subprocess
import tempfile
from pathlib import Path

import built_clients
from cluster import Cluster, doc, require, run, tally

BUYERS = ("ann", "bob", "eve")
CASES = ("address", "null", "undefined", "function")
PROGRAM = """
import { Client, Documents } from "ledgerline";

const [client, orders, told] = [new Client(), new Documents("orders"), {}];
const emails = { address: "ann@example.com", null: null, undefined: {}.email, function: () => "ann@example.com" };
for (const [event, email] of Object.entries(emails)) {
  try {
    await client.transact(async (transaction) => {
      for await (const order of transaction.scan(orders.scan(event, { where: { email } }))) {
        transaction.write(orders.patch(event, order.key, { cancelled: true }));
      }
    });
    told[event] = "ran";
  } catch (error) {
    told[event] = `refused with ${error.name}`;
  }
}
console.log(JSON.stringify(told));
client.close();
"""


def check():
    with tempfile.TemporaryDirectory() as folder:
        command = built_clients.typescript(Path(folder), PROGRAM)
        with Cluster() as cluster:
            cluster.must_commit([doc("put", case, key=it, body={"email": f"{it}@example.com"}) for case in CASES for it in BUYERS])
            told = json.loads(subprocess.run(command, env=built_clients.settings(cluster), stdout=subprocess.PIPE, timeout=40).stdout)
            pages = {case: cluster.must_read(doc("scan", case, where={"cancelled": True})) for case in CASES}
    cancelled = {case: [it["key"] for it in page["items"]] for case, page in pages.items()}
    require((cancelled["address"], cancelled["null"]) == (["ann"], []), f"a control failed: {told}, {cancelled}")
    cases = [(case, set(cancelled[case]) <= {"ann"}, f"{told[case]}, and cancelled {cancelled[case]}") for case in CASES[2:]]
    return tally("filters that cancelled others' orders", cases)


run(check, limit_s=170)
