#!/usr/bin/env python3
"""The TypeScript client stores a document as it was given, or refuses it.

It refuses a `Map`, a `Set`, a promise and an invalid `Date`, by `instanceof`. Other values that JSON empties still commit:
`seats.keys()` and an `ArrayBuffer` become `{}`, and a missing member of an array becomes null. The invalid date of a
library such as Day.js becomes null too, which in a patch deletes its field. Here a stand-in has Day.js's `toJSON`.

The controls are a `Set` and an invalid `Date`, which are refused, and an array, which is kept.
"""

import json
import subprocess
import tempfile
from pathlib import Path

import built_clients
from cluster import Cluster, doc, require, run, tally

PROGRAM = """
import vm from "node:vm";
import { Client, Documents } from "ledgerline";

const [client, orders, told] = [new Client(), new Documents("orders"), {}];
const values = {
  array: ["A1"],
  Set: new Set(["A1"]),
  Date: new Date(NaN),
  "a Map's keys()": new Map([["A1", 45]]).keys(),
  "a digest from WebCrypto": await crypto.subtle.digest("SHA-256", Buffer.from("ticket")),
  URLSearchParams: new URLSearchParams("seat=A1"),
  "a Set of another context": vm.runInNewContext('new Set(["A1"])'),
  "a library's invalid date": { toJSON: () => null, valueOf: () => NaN },
  "an array with undefined": ["A1", undefined],
};
for (const [key, field] of Object.entries(values)) {
  await client.commit([orders.put("p", key, { field: "before" })]);
  try {
    await client.commit([orders.patch("p", key, { field })]);
    told[key] = "committed";
  } catch {
    told[key] = "refused";
  }
}
console.log(JSON.stringify(told));
client.close();
"""


def check():
    with tempfile.TemporaryDirectory() as folder:
        command = built_clients.typescript(Path(folder), PROGRAM)
        with Cluster() as cluster:
            told = json.loads(subprocess.run(command, env=built_clients.settings(cluster), stdout=subprocess.PIPE, timeout=40).stdout)
            stored = {key: cluster.must_read(doc("get", "p", key=key))["body"] for key in told}
    controls = [told.pop(key) for key in ("array", "Set", "Date")]
    require(controls == ["committed", "refused", "refused"] and stored["array"] == {"field": ["A1"]}, "a control failed")
    return tally("values that were lost in silence", [(key, it == "refused", f"{it}, and stored is {json.dumps(stored[key])}") for key, it in told.items()])


run(check, limit_s=170)
