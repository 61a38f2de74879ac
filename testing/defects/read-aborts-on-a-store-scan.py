#!/usr/bin/env python3
"""`ledgerline read --file` takes any body for `POST /v1/reads`.

With a `store.scan` in it, the command panics as it prints the answer. The control is the same with `--json`.
"""

from archived import Local
from cluster import encode, kv, require, run


def check():
    with Local() as cluster:
        cluster.commit_for_sure([kv("put", "gala", key="1", value="ann")])
        (file := cluster.dir / "reads.json").write_bytes(encode({"reads": [{"op": "store.scan", "store": "seats"}]}))
        require("ann" in cluster.must("read", "--file", file, "--json"), "the control lacks the row")
        result = cluster.operate("read", "--file", file)
        return "panicked" not in result.stderr, f"exit code {result.returncode}: {' '.join(result.stderr.splitlines()[:3]).strip()}"


run(check)
