"""A client that is generated from `/openapi.json`, with default options, can commit and read.

`testing/defects/generated-clients-fail.py` tries the generators for Go and Java too.
"""

import subprocess
import sys
from pathlib import Path

import httpx
import pytest

from ledgerline import new_id

GENERATOR = "openapi-python-client==0.29.1"
PROGRAM = """
import sys
from ledgerline_client import Client
from ledgerline_client.api.data import batch, commit, read, resolve
from ledgerline_client.models import *

url, id, other = sys.argv[1:]
client = Client(url, httpx_args={"trust_env": False})
seat = {"store": "seats", "partition": "A", "key": "1"}
order, ada = seat | {"store": "orders"}, {"store": "payments", "account": "ada"}
take = KvPut(op=KvPutOp.KV_PUT, value="ada", if_=ConditionWord.ABSENT, **seat)
sale = Commit.from_dict({"id": id, "timeout_ms": 60_000, "ops": [
    take.to_dict(),
    {"op": "kv.check", "if": {"equals": "ada"}, **seat},
    {"op": "kv.add", **seat, "key": "n", "delta": 2**60},
    {"op": "doc.put", "body": {"seats": [1]}, **order},
    {"op": "doc.check", "if": {"equals": {"seats": [1]}}, **order},
    {"op": "ledger.open", "overdraft": True, **ada},
    {"op": "ledger.open", **ada, "account": "gala"},
    {"op": "ledger.transfer", "store": "payments", "from": "ada", "to": "gala", "amount": 5},
]})
bought = commit.sync(client=client, body=sale)
assert isinstance(bought, Committed) and resolve.sync(id, client=client) == bought
again = Commit(id=other, ops=[take], timeout_ms=60_000)
assert commit.sync(client=client, body=again).reason == "condition_failed"
results = batch.sync(client=client, body=Batch([sale, again])).results
assert [it.status for it in results] == [200, 409]

results = read.sync(client=client, body=Reads.from_dict({"timeout_ms": 60_000, "reads": [
    {"op": "kv.get", **seat, "key": "2"},
    {"op": "kv.scan", "store": "seats", "partition": "A"},
    {"op": "doc.get", **order},
    {"op": "ledger.balance", **ada},
    {"op": "ledger.entries", **ada},
]})).results
assert results[0].value is None and [it.value for it in results[1].items] == ["ada", 2**60]
assert (results[2].body, results[3].balance, results[4].items[0].amount) == ({"seats": [1]}, -5, -5)
"""


@pytest.fixture
def tools():
    """The generator needs an older `httpx` than the tests have, so it gets its own environment."""
    home = Path(sys.prefix, "generator")
    if not (home / "bin/openapi-python-client").exists():
        subprocess.run([sys.executable, "-m", "venv", home], check=True)
        subprocess.run([home / "bin/pip", "install", "--quiet", GENERATOR], check=True)
    return home / "bin"


def test_a_generated_python_client_commits_and_reads(tools, cluster, tmp_path):
    description = httpx.get(f"{cluster.urls[0]}/openapi.json", trust_env=False)
    (tmp_path / "api.json").write_bytes(description.content)
    generate = [tools / "openapi-python-client", "generate", "--path", "api.json"]
    subprocess.run([*generate, "--output-path", "made"], cwd=tmp_path, check=True)
    program = [tools / "python", "-c", PROGRAM, cluster.urls[0], new_id(), new_id()]
    subprocess.run(program, cwd=tmp_path / "made", check=True)
