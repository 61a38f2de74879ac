#!/usr/bin/env python3
"""Every client takes a `ca.crt` that was joined from files with byte-order marks, as in a `rekey` without a stop.

OpenSSL passes over a mark only on the line that directly follows a certificate. If the first file ended in an empty line,
the Python and TypeScript clients skip the second authority in silence, and cannot connect.

The control is the same file without marks.
"""

import subprocess
import sys

import built_clients
import python_client
from cluster import BINARY, Cluster, require, run, tally

TYPESCRIPT = """
import { Client, Kv } from "ledgerline";
const client = new Client({ timeoutMs: 3000 });
await client.read(new Kv("seats").get("gala", "1")).finally(() => client.close());
"""
PYTHON = "import sys; sys.path.insert(0, sys.argv[1]); import ledgerline; ledgerline.Client(timeout=3).read_all()"


def check():
    with Cluster(secure=True) as cluster:
        (other := cluster.dir / "other").mkdir()
        subprocess.run([BINARY, "init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--store=seats:kv:1"], cwd=other, capture_output=True, check=True)
        texts = [(it / "keys/ca.crt").read_text() + "\n" for it in (other, cluster.dir)]
        programs = {"Python": [sys.executable, "-B", "-c", PYTHON, python_client.SDK / "src"], "TypeScript": built_clients.typescript(cluster.dir, TYPESCRIPT)}

        def connects(program, encoding):
            (other / "joined.crt").write_bytes(b"".join(it.encode(encoding) for it in texts))
            settings = built_clients.settings(cluster) | {"LEDGERLINE_CA": str(other / "joined.crt")}
            return subprocess.run(program, env=settings, capture_output=True).returncode == 0

        require(all(connects(it, "utf-8") for it in programs.values()), "a client fails without the marks")
        results = {language: connects(it, "utf-8-sig") for language, it in programs.items()}
        return tally("clients that misread the file", [(language, it, "it reads" if it else "it cannot connect") for language, it in results.items()])


run(check, limit_s=170)
