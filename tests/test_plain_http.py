"""Programs that have no client library: a shell script, and JavaScript with `fetch`."""

import json
import re
import subprocess
import time
from contextlib import closing
from http.client import HTTPConnection

import httpx

from harness import BINARY, ROOT, payments, seats, tool

PAY_OUT = """
const post = (path, body) =>
  fetch(process.argv[1] + path, {method: "POST", body: JSON.stringify(body)}).then(it => it.json());
const [shop, place] = [{store: "payments", account: "shop"}, {store: "seats", partition: "p"}];
const {results: [account, entries, counter, page]} = await post("/v1/reads", {reads: [
  {op: "ledger.balance", ...shop}, {op: "ledger.entries", ...shop},
  {op: "kv.get", key: "n", ...place}, {op: "kv.scan", ...place}]});
const {outcome} = await post("/v1/transactions", {id: process.argv[2], ops: [
  {op: "ledger.transfer", store: "payments", from: "shop", to: "bank",
   amount: account.balance_text},
  {op: "kv.add", key: "n", ...place, delta: String(-BigInt(counter.value_text)), min: "0",
   if: {equals_counter: page.items[0].value_text}}]});
console.log(outcome, entries.items[0].amount_text);
"""


def ledgerline(cluster, *words, stdin=""):
    ran = subprocess.run(
        [BINARY, *words], env=cluster.env, input=stdin, capture_output=True, text=True
    )
    return ran.returncode, (ran.stdout or ran.stderr).strip()


def test_javascript_moves_amounts_that_its_numbers_would_round(cluster, client):
    large = 10**18 + 50
    client.commit(
        payments.open("bank", overdraft=True),
        payments.open("shop"),
        payments.transfer("bank", "shop", large),
        seats.add("p", "n", large),
    )
    command = [tool("node"), "--input-type=module", "-e", PAY_OUT, cluster.urls[0], client.new_id()]
    assert subprocess.check_output(command, text=True).split() == ["committed", str(large)]
    balance, counter = client.read_all(payments.balance("shop"), seats.get("p", "n"))
    assert (balance, counter.value) == (0, 0)

    def exact(digits):
        assert abs(int(digits)) < 2**53

    for path in ["overview", "status", "node", "locks"]:
        httpx.get(f"{cluster.urls[0]}/v1/{path}", trust_env=False).json(parse_int=exact)


def test_an_id_from_the_command_commits_once_however_it_is_sent(cluster, client):
    (_, id), (_, other) = ledgerline(cluster, "id"), ledgerline(cluster, "id")
    sale = {"ops": [dict(seats.add("p", "n", 1).json)], "timeout_ms": 60_000}
    with httpx.Client(base_url=cluster.urls[0], trust_env=False, timeout=None) as http:
        told = [
            http.post("/v1/transactions", json=sale, headers={"Idempotency-Key": id}).json(),
            http.post("/v1/transactions", json=sale | {"id": id}).json(),
            http.post(f"/v1/transactions/{id}/resolve").json(),
        ]
        assert http.post(f"/v1/transactions?id={id}", json=sale).json()["field"] == "query"
        assert http.get(f"/v1/transactions/{id * 20}").json()["status"] == 414
    code, sent = ledgerline(cluster, "send", "-", "--json", "--id", id, stdin=json.dumps(sale))
    assert (code, told) == (0, 3 * [json.loads(sent)])
    code, why = ledgerline(cluster, "send", "-", "--id", other, stdin=json.dumps(sale | {"id": id}))
    assert code == 1 and "differs" in why
    assert client.read(seats.get("p", "n")).value == 1


def test_a_connection_outlasts_a_refusal_whose_body_comes_late(cluster):
    with closing(HTTPConnection(cluster.urls[0].removeprefix("http://"))) as http:
        http.request("POST", "/v1/transactions?id=1", headers={"Content-Length": "2"})
        time.sleep(0.3)
        http.send(b"{}")
        assert json.load(http.getresponse())["field"] == "query"
        http.request("GET", "/healthz")
        assert http.getresponse().status == 200


def test_no_document_shows_a_commit_without_an_id():
    documents = [ROOT / "README.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("sdk/*/README.md")]
    for document in documents:
        for block in re.findall(r"^```.*?^```", document.read_text(), re.S | re.M):
            ids = re.findall(r'"id\\?":|Idempotency-Key: |--id ', block)
            # A timer's operations are a part of the commit that sets it.
            commits = len(re.findall(r'"ops\\?":', block)) - block.count('"timer.set"')
            assert len(ids) >= commits, block
