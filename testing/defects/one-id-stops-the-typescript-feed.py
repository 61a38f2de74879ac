#!/usr/bin/env python3
"""One commit under a hand-made id ends the TypeScript client's feed for good, and makes both accounts' statements unreadable there.

Must hold: `changes` "goes on through another [coordinator], and skips and repeats nothing" (sdk/README.md), and entries can be read in commit order.
An id "that is no UUIDv7" gets 400 (docs/api.md).

What happens: `TxnId::checked` tests only the version's digit, so an id of a date, a 7 and the hash of an order commits, whatever its variant bits.
The client spells ids with the `uuid` package's `stringify`, which throws unless those bits are right. `follow` takes that for a failure
of the coordinator, and ends as unavailable at every try. `entries` throws a `TypeError`, and `lookup` refuses the id.

Control: the same id with the usual variant. A cluster that refuses the id passes, though ids that have committed must stay readable too.
"""

import json
import subprocess
import tempfile
from pathlib import Path

import built_clients
from cluster import Cluster, ledger, new_id, require, run, transfer

PROGRAM = """
import { Client, Ledger } from "ledgerline";

const [client, [after, account, id]] = [new Client({ timeoutMs: 3000 }), process.argv.slice(2)];
const calls = {
  async feed() {
    for await (const page of client.changes({ after })) if (page.transactions.some((it) => it.id === id)) return id;
  },
  entries: async () => (await client.read(new Ledger("payments").entries(account))).items[0].transaction,
  lookup: async () => (await client.lookup(id)).id,
};
const told = {};
for (const [name, call] of Object.entries(calls)) told[name] = await call().catch(String);
console.log(JSON.stringify(told));
client.close();
"""


def check():
    def failures_after_a_sale(variant):
        account, id = f"gala-{variant}", new_id()
        id = id[:19] + variant + id[20:]
        cluster.must_commit([ledger("open", account)])
        before = cluster.call("GET", "/v1/changes?after=now").body["through"]
        sale = cluster.commit([transfer("ann", account, 4500)], id=id)
        if sale.status == 400:
            return None
        require(sale.ok, f"the sale got {sale}")
        told = subprocess.run([*command, before, account, id], env=built_clients.settings(cluster), stdout=subprocess.PIPE, timeout=40)
        return {name: it for name, it in json.loads(told.stdout).items() if it != id}

    with tempfile.TemporaryDirectory() as folder:
        command = built_clients.typescript(Path(folder), PROGRAM)
        with Cluster() as cluster:
            cluster.must_commit([ledger("open", "ann", overdraft=True)])
            require(failures_after_a_sale("a") == {}, "the control failed")
            failures = failures_after_a_sale("3")
    return not failures, "the id was refused" if failures is None else f"calls that failed: {failures}"


run(check, limit_s=170)
