#!/usr/bin/env python3
"""surface.py LEDGERLINE [CASE...]: the promises that need no load, each numbered as in promises.md.
It exits with 0 if all held, 1 if one was broken, and 2 if it could not be run."""

import contextlib
import copy
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = os.path.abspath(sys.argv[1])
MOST = 2**63 - 1
results = []


def expect(what, got, *wanted):
    results.append(got in wanted)
    if got not in wanted:
        print(f"  BROKEN {what}: got {str(got)[:300]}, wanted {str(wanted)[:300]}")


def only(answer, *fields):
    """The named fields of an answer. The contract lets others be added."""
    return {name: answer.get(name, "missing") for name in fields} if isinstance(answer, dict) else answer


def refusal(argv, env):
    """What a node said as it refused to start, or "" if it did not refuse."""
    try:
        done = subprocess.run(argv, capture_output=True, text=True, env=env, timeout=3)
    except subprocess.TimeoutExpired:
        return ""
    return done.stdout + done.stderr if done.returncode else ""


def new_id(ahead_s=0):
    return str(uuid.UUID(int=int((time.time() + ahead_s) * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def kv(verb, partition, key=None, **more):
    return op("kv", "seats", verb, partition, key, more)


def doc(verb, partition, key=None, **more):
    return op("doc", "orders", verb, partition, key, more)


def op(family, store, verb, partition, key, more):
    named = {} if key is None else {"key": key}
    return {"op": f"{family}.{verb}", "store": store, "partition": partition, **named, **{k.rstrip("_"): v for k, v in more.items()}}


def ledger(verb, account, **more):
    return {"op": f"ledger.{verb}", "store": "payments", "account": account, **more}


def pay(payer, payee, amount, **more):
    return {"op": "ledger.transfer", "store": "payments", "from": payer, "to": payee, "amount": amount, **more}


class Cluster:
    def __init__(self, folder, *options):
        self.dir, self.options, self.secure = Path(folder), options, "--secure" in options
        self.env = {**os.environ, "LEDGERLINE_RUNTIME_DIR": f"{folder}-witnesses"}
        self.start()

    def start(self):
        self.dev = subprocess.Popen([BINARY, "dev", "--dir", self.dir, *self.options], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, env=self.env)
        assert "ready" in self.dev.stdout.readline(), "dev did not start"
        self.nodes = {n["name"]: n for n in json.loads((self.dir / "nodes.json").read_text())}
        self.url = self.nodes["coordinator-0"]["http"]
        self.root = (self.dir / "keys/root.token").read_text().strip() if self.secure else None
        self.tls = ssl.create_default_context(cafile=self.dir / "keys/nodes-ca.crt") if self.secure else None

    def stop(self):
        self.dev.terminate()
        self.dev.wait()

    def raw(self, method, path, body=None, token="root", url=None, headers={}):
        address = (url or self.url).split("//")[1]
        link = http.client.HTTPSConnection(address, context=self.tls, timeout=40) if self.secure else http.client.HTTPConnection(address, timeout=40)
        token = self.root if token == "root" else token
        with contextlib.closing(link):
            text = body if body is None or isinstance(body, bytes) else json.dumps(body, separators=(",", ":")).encode()
            with contextlib.suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):  # It may answer before it has read all.
                link.request(method, path, text, {**headers, **({"Authorization": f"Bearer {token}"} if token else {})})
            response = link.getresponse()
            return response.status, response.read(), response.headers

    def call(self, *args, **options):
        status, text, _ = self.raw(*args, **options)
        return status, json.loads(text) if text.startswith((b"{", b"[")) else {}

    def commit(self, *ops, token="root", **more):
        """The reason for an abort, "committed", or else the status."""
        status, self.last = self.call("POST", "/v1/transactions", {"id": new_id(), "ops": ops, **more}, token)
        return {200: "committed", 409: self.last.get("reason")}.get(status, status)

    def read(self, *reads, token="root", **more):
        """The first result, or else the status."""
        status, self.last = self.call("POST", "/v1/reads", {"reads": reads, **more}, token)
        return self.last["results"][0] if status == 200 else status

    def ask(self, id, how="", **options):
        status, body = self.call("POST" if how else "GET", f"/v1/transactions/{id}{how}", **options)
        return body.get("reason") or body.get("outcome") if status == 200 else status

    def command(self, *argv):
        return subprocess.run([BINARY, *argv, "--cluster", self.dir / "cluster.toml"], capture_output=True, text=True, env=self.env, timeout=60)

    def token(self, app, *permissions):
        status, body = self.call("POST", "/v1/tokens", {"app": app, "permissions": permissions})
        assert status < 300, body
        self.last = body
        return body["token"]


def order_and_conditions(c):
    expect("operations in order", c.commit(kv("put", "1", "k", value="a", if_="absent"), kv("put", "1", "k", value="b", if_={"equals": "a"})), "committed")
    version = c.last["timestamp"]
    expect("the last write and its version", only(c.read(kv("get", "1", "k")), "value", "version"), {"value": "b", "version": version})
    expect("a check", c.commit(kv("check", "1", "k", if_={"version": version})), "committed")
    expect("a check changes no version", c.commit(kv("put", "1", "k", value="b", if_={"version": version})), "committed")
    expect("an old version", c.commit(kv("put", "1", "other", value="x"), kv("delete", "1", "k", if_={"version": version})), "condition_failed")
    expect("the blame", c.last["op"], 1)
    expect("nothing of an abort", only(c.read(kv("get", "1", "other")), "value", "version"), {"value": None, "version": None})
    expect("adding to a string", c.commit(kv("add", "1", "k", delta=1)), "wrong_type")
    expect("a counter is not its digits", c.commit(kv("add", "1", "n", delta=1), kv("check", "1", "n", if_={"equals": "1"})), "condition_failed")
    expect("paying before opening", c.commit(ledger("open", "1a", overdraft=True), pay("1a", "1b", 1), ledger("open", "1b")), "unknown_account")
    expect("spending before receiving", c.commit(ledger("open", "1a", overdraft=True), ledger("open", "1b"), pay("1b", "1a", 1), pay("1a", "1b", 1)), "insufficient_funds")
    expect("the other way round", c.commit(ledger("open", "1a", overdraft=True), ledger("open", "1b"), pay("1a", "1b", 2), pay("1b", "1a", 1)), "committed")
    expect("entries in order", [e["amount"] for e in c.read(ledger("entries", "1b"))["items"]], [2, -1])
    expect("opening twice", c.commit(ledger("open", "1a")), "condition_failed")


def spellings(c):
    odd = "\0 \u00e9 e\u0301 \U0001f3ab \\ \" \x7f\n"
    expect("odd text", c.commit(kv("put", odd, odd, value=odd), ledger("open", odd, overdraft=True), ledger("open", "2"), pay(odd, "2", 1, memo=odd)), "committed")
    expect("a string", [(i["key"], i["value"]) for i in c.read(kv("scan", odd))["items"]], [(odd, odd)])
    expect("a memo", [(i["memo"], i["counterparty"]) for i in c.read(ledger("entries", "2"))["items"]], [(odd, odd)])

    def put(body):
        return c.raw("POST", "/v1/transactions", b'{"ops":[{"op":"doc.put","store":"orders","partition":"2","key":"k","body":%s}]}' % body)[0]

    expect("a document", put(b'{ "b": [1.0, 1e400, -0, 12345678901234567890123.10], "a": "\\u0041" }'), 200)
    expect("its spelling", b'{"a":"A","b":[1.0,1e400,-0,12345678901234567890123.10]}' in c.raw("POST", "/v1/reads", {"reads": [doc("get", "2", "k")]})[1], True)
    for body in b'{"a":1,"a":2}', b'{"a":1,"\\u0061":2}', b'"\\ud83d"', b'{"$serde_json::private::Number":"1"}':
        expect(f"the document {body}", put(body), 400)
    for before, patch, after in [({"a": "b"}, {"a": None}, {}), ({"a": {"b": "c"}}, {"a": {"b": "d", "c": None}}, {"a": {"b": "d"}}), ({"a": [{"b": 1}]}, {"a": [1]}, {"a": [1]}),
                                 ({"a": "b"}, ["c"], ["c"]), ({"a": "b"}, "x", "x"), ({"e": None}, {"a": 1}, {"e": None, "a": 1}), ([1, 2], {"a": "b", "c": None}, {"a": "b"}),
                                 ({}, {"a": {"b": {"c": None}}}, {"a": {"b": {}}})]:
        c.commit(doc("put", "2", "p", body=before), doc("patch", "2", "p", body=patch))
        expect(f"{before} patched with {patch}", c.read(doc("get", "2", "p"))["body"], after)


def bounds(c):
    expect("up to 64 bits", c.commit(kv("add", "3", "n", delta=MOST)), "committed")
    expect("beyond", c.commit(kv("add", "3", "n", delta=1)), "out_of_bounds")
    expect("beyond and back", c.commit(kv("add", "3", "n", delta=1), kv("add", "3", "n", delta=-1)), "out_of_bounds")
    expect("a balance up to 64 bits", c.commit(ledger("open", "3a", overdraft=True), ledger("open", "3b"), pay("3a", "3b", MOST)), "committed")
    expect("beyond", c.commit(pay("3a", "3b", 1)), "out_of_bounds")
    expect("the balance", only(c.read(ledger("balance", "3b")), "balance"), {"balance": MOST})
    c.commit(kv("add", "3", "m", delta=MOST - 30))
    for key, more, end in ("m", {}, MOST), ("b", {"max": 30}, 30):
        with ThreadPoolExecutor(25) as crowd:
            answers = list(crowd.map(lambda _: c.call("POST", "/v1/transactions", {"ops": [kv("add", "3", key, delta=1, **more)]})[0], range(100)))
        expect(f"a crowd at the bound of {key}", (answers.count(200), c.read(kv("get", "3", key))["value"]), (30, end))


def ids(c):
    id, ops = new_id(), [kv("add", "4", "n", delta=1), doc("put", "4", "k", body={"a": 1, "b": 2}), ledger("open", "4")]
    expect("a lookup before", c.ask(id), "unknown")
    expect("it cancelled nothing", c.commit(*ops, id=id), "committed")
    first = c.last
    c.commit(ops[0], doc("put", "4", "k", body={"b": 2, "a": 1}), ledger("open", "4", overdraft=False), id=id, timeout_ms=777)
    expect("the same content, spelled otherwise", c.last, first)
    for other in ops[::-1], ops[:2], ops + ops[:1], [ops[0], doc("put", "4", "k", body={"a": 1.0, "b": 2}), ops[2]]:
        expect("other content", c.commit(*other, id=id), 422)
    expect("once", c.read(kv("get", "4", "n"))["value"], 1)
    expect("resolving it", c.ask(id, "/resolve"), "committed")
    id = new_id()
    expect("resolving a new id", c.ask(id, "/resolve"), "cancelled")
    expect("committing it afterwards", c.commit(ops[0], id=id), "cancelled")


def expiry(_):
    with cluster("--shape", "groups=2") as c:
        c.stop()
        file = c.dir / "cluster.toml"
        assert "versions_s = 60" in file.read_text(), "the cluster file has no versions_s to shorten"
        file.write_text(file.read_text().replace("versions_s = 60", "versions_s = 2"))
        c.start()
        expect("an id of 23.9 hours", c.commit(kv("put", "5", "k", value="a"), id=new_id(-86040)), "committed")
        snapshot, old = c.last["timestamp"], new_id(-86400 * 2)
        expect("an id of two days", [c.commit(kv("put", "5", "old", value="a"), id=old), c.ask(old), c.ask(old, "/resolve")], [410] * 3)
        expect("it was not run", c.read(kv("get", "5", "old"))["value"], None)
        c.read(kv("get", "5", "k"))
        snapshot, since = c.last["snapshot"], time.monotonic()
        while (got := c.read(kv("get", "5", "k"), snapshot=snapshot)) != 410 and time.monotonic() < since + 20:
            expect("an old snapshot", got["value"], "a")
            c.commit(kv("put", "5", "k", value="b"))
            time.sleep(0.1)
        expect("it lasted for its time", time.monotonic() - since > 1.9, True)
        if got == 410:
            id = new_id()
            expect("a commit on it", c.commit(kv("put", "5", "x", value="x"), id=id, snapshot=snapshot, reads=[kv("get", "5", "k")]), 410)
            expect("that id", c.ask(id, "/resolve"), "conflict")
        else:
            untested("a commit on an expired snapshot, since none expired in 20 s")
        # A read waits for a key whose holder's decision group is stopped, for longer than versions are kept.
        slow = next(g for g in c.call("GET", "/v1/status")[1]["groups"] if g["name"] == "decision-1")
        followers = [c.nodes[name]["pid"] for name in slow["members"] if name != slow["leader"]]
        with ThreadPoolExecutor(40) as crowd:
            try:
                for pid in followers:
                    os.kill(pid, signal.SIGSTOP)
                for n in range(16):
                    crowd.submit(c.call, "POST", "/v1/transactions", {"id": new_id(), "ops": [kv("put", "5/held", str(n), value="x")]}, url=c.nodes[slow["leader"]]["http"])
                time.sleep(0.1)
                waiting = crowd.submit(c.call, "POST", "/v1/reads", {"reads": [kv("scan", "5/held")], "timeout_ms": 30000})
                time.sleep(1)
                waited, until = not waiting.done(), time.monotonic() + 7
                while time.monotonic() < until:  # Other writes go on, enough for the shard to take checkpoints.
                    c.call("POST", "/v1/transactions", {"ops": [kv("put", "5", str(n), value=os.urandom(100_000).hex()) for n in range(4)], "timeout_ms": 200})
                    time.sleep(0.05)
            finally:
                for pid in followers:
                    os.kill(pid, signal.SIGCONT)
            if not waited:
                untested("a read that waits, since it did not")
            expect("a read with no snapshot that waited for 8 s", waiting.result()[0], 200, 503, 504)


def untested(what):
    """The case goes on, but cannot pass."""
    print("  NOT TESTED:", what)
    failed.append(number)


def rejections(c):
    good = kv("put", "6", "k", value="x")
    for bad in [{**good, "store": "nowhere"}, {**good, "store": "orders"}, {**good, "colour": 1}, {**good, "value": 1}, {**good, "if": "maybe"}, pay("a", "b", 0), pay("a", "b", -1),
                pay("a", "a", 1), pay("a", "b", MOST + 1), pay("a", "b", 1.5), kv("add", "6", "n"), kv("put", "", "k", value="x")]:
        expect(f"the operation {bad}", c.commit(good, bad), 400, 413)
    for more in {"id": str(uuid.uuid4())}, {"id": new_id(4 * 3600)}, {"timeout_ms": 0}, {"timeout_ms": 60001}, {"snapshot": "nonsense"}:
        expect(f"a commit with {more}", c.commit(good, **more), 400)
    expect("a snapshot that was never issued", c.commit(good, snapshot="00ffff0000000000", reads=[kv("get", "6", "k")]), 400, "conflict")
    expect("reading at it", c.read(kv("get", "6", "k"), snapshot="00ffff0000000000"), 400)
    expect("none changed anything", only(c.read(kv("scan", "6")), "items", "next"), {"items": [], "next": None})
    expect("and commits go on", c.commit(good), "committed")


def limits(c):
    def nest(depth):
        return [nest(depth - 1)] if depth else 1

    c.commit(ledger("open", "7a", overdraft=True), ledger("open", "7b"))
    for what, limit, beyond, ops in [
        ("operations", 4096, 413, lambda n: [kv("put", "7", str(i), value="") for i in range(n)]),
        ("a key", 512, 413, lambda n: [kv("put", "7k", "k" * n, value="")]),
        ("a partition", 512, 413, lambda n: [kv("put", "p" * n, "k", value="")]),
        ("a string", 256 << 10, 413, lambda n: [kv("put", "7v", "k", value="v" * n)]),
        ("a document", 256 << 10, 413, lambda n: [doc("put", "7", "k", body="v" * (n - 2))]),
        ("a patched document", 256 << 10, "out_of_bounds", lambda n: [doc("put", "7", "p", body={"a": "v" * (n - 14)}), doc("patch", "7", "p", body={"b": 1})]),
        ("nesting", 32, 400, lambda n: [doc("put", "7", "n", body=nest(n))]),
        ("a memo", 1024, 413, lambda n: [pay("7a", "7b", 1, memo="m" * n)]),
        ("a request, in strings of 256 KiB", 15, 413, lambda n: [kv("put", "7r", str(i), value="v" * (256 << 10)) for i in range(n)]),
    ]:
        expect(f"{what} at the limit", c.commit(*ops(limit)), "committed")
        expect(f"{what} beyond it", c.commit(*ops(limit + 1)), beyond)
    expect("1,000 reads", c.read(*[kv("get", "7", "0")] * 1000)["value"], "")
    expect("1,001", c.read(*[kv("get", "7", "0")] * 1001), 413)
    expect("a page of 10,000", len(c.read(kv("scan", "7", limit=10000))["items"]), 4096)
    expect("pages of 0 and 10,001", [c.read(kv("scan", "7", limit=n)) for n in (0, 10001)], [400, 400])
    expect("a page by default", len(c.read(kv("scan", "7"))["items"]), 100)
    expect("returning 15 large rows", len(c.read(*[kv("get", "7v", "k")] * 15)["value"]), 256 << 10)
    expect("returning 17", c.read(*[kv("get", "7v", "k")] * 17), 413)


def sending(c):
    file = c.dir / "sale.json"
    file.write_text(json.dumps({"ops": [kv("put", "8", "k", value="x", if_="absent")]}))
    expect("committed, and then aborted", [c.command("send", file).returncode for _ in range(2)], [0, 3])
    file.write_text(json.dumps({"timeout_ms": 500, "ops": [kv("put", "8", "u", value="x")]}))
    followers = [c.nodes[f"coordinator-{n}"]["pid"] for n in (1, 2)]
    try:
        for pid in followers:
            os.kill(pid, signal.SIGSTOP)
        expect("unknown", c.command("send", file).returncode, 4)
    finally:
        for pid in followers:
            os.kill(pid, signal.SIGCONT)
    time.sleep(4)


def directories(_):
    with cluster() as c:
        c.commit(kv("put", "9", "k", value="x"))
        c.command("bootstrap")
        expect("the data after another bootstrap", c.read(kv("get", "9", "k"))["value"], "x")
        c.stop()

        def hashes():
            return {p: hashlib.sha256(p.read_bytes()).digest() for p in c.dir.glob("data/**/*") if p.is_file()}

        before = hashes()
        for name, other in ("seats-0a", "seats-0b"), ("seats-0a", "orders-0a"), ("coordinator-0", "coordinator-1"), ("coordinator-0", "seats-0a"):
            said = refusal([BINARY, "node", "--cluster", c.dir / "cluster.toml", "--name", name, "--data-dir", c.nodes[other]["data_dir"]], c.env)
            expect(f"{name} refuses the directory of {other}, saying {said!r}", "data directory" in said, True)
            expect("and changes nothing", set(hashes().items()) ^ set(before.items()), set())
            before = hashes()


def placing(c):
    for hosts, coordinators in (3, 3), (4, 6), (5, 5), (7, 12), (12, 12), (3, 12):
        file = c.dir / f"init-{hosts}-{coordinators}/cluster.toml"
        file.parent.mkdir()
        command = [BINARY, "init", "--insecure", "--out", file, "--coordinators", str(coordinators), "--store", "a:kv:5", "--store", "b:ledger:2",
                   "--hosts", ",".join(f"192.0.2.{n + 1}@z{n % 2}" for n in range(hosts))]
        subprocess.run(command, capture_output=True, check=True)
        text = file.read_text()
        host = dict(re.findall(r'name = "(.*)"\npeer = "(.*):', text))
        groups = [json.loads(g) for g in re.findall(r'\["[^\[\]]*"\]', text)]
        expect(f"groups on {hosts} hosts", [g for g in groups if len({host[n] for n in g}) < len(g)] if len(groups) > 8 else "too few", [])
        expect("it replaces no file", (subprocess.run(command, capture_output=True).returncode != 0, file.read_text()), (True, text))
    said = refusal([BINARY, "node", "--cluster", file, "--name", "a-0a", "--data-dir", file.parent / "d"], c.env)
    expect(f"an insecure node beyond loopback refuses to start, saying {said!r}", "--insecure" in said, True)


def routes(c):
    paths = c.call("GET", "/openapi.json", token=None)[1]["paths"]
    found = {(method.upper(), re.sub(r"{\w+}", "catalog" if "groups" in path else new_id(), path)) for path, methods in paths.items() for method in methods if method != "parameters"}
    named = [("GET", p) for p in "/metrics /v1/node /v1/status /v1/locks /v1/node/locks /v1/tokens /v1/node/groups/catalog/digest".split()]
    named += [("POST", "/v1/node/drain")] + [("POST", f"/v1/node/groups/catalog/{verb}") for verb in ("bootstrap", "vouch", "vouch-rebooted")]
    return sorted((m, p) for m, p in found | set(named) if p not in ("/", "/healthz", "/readyz", "/openapi.json"))


def strangers(c):
    for method, path in routes(c):
        for token in None, "wrong", c.root[:-1]:
            expect(f"{method} {path} by a stranger", c.raw(method, path, b"{}" if method == "POST" else None, token)[0], 401)
        expect(f"{method} {path} on a store node", c.raw(method, path.replace("catalog", "seats-0"), None, None, c.nodes["seats-0a"]["http"])[0], 401, 404, 405)
    for path in "/healthz", "/readyz", "/openapi.json", "/":
        expect(f"{path} needs no token", c.raw("GET", path, token=None)[0], 200)
    for method in "Commit", "Read", "Lookup", "Resolve", "Stream", "Describe":
        head = subprocess.run(["curl", "-sS", "--noproxy", "*", "--http2", "--cacert", c.dir / "keys/ca.crt", "-D-", "-H", "content-type: application/grpc", "--data-binary", "@-", "-m", "5",
                               f"{c.url}/ledgerline.v1.Ledgerline/{method}"], input=bytes(5), capture_output=True).stdout
        expect(f"gRPC {method} by a stranger", b"grpc-status: 16" in head, True)
    port = int(re.search(r'peer = ".*:(\d+)"', (c.dir / "cluster.toml").read_text())[1])
    for version, where in (ssl.TLSVersion.TLSv1_3, port), (ssl.TLSVersion.TLSv1_2, port), (ssl.TLSVersion.TLSv1_2, int(c.url.rsplit(":")[-1])):
        tls = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        tls.maximum_version = version
        try:
            with tls.wrap_socket(socket.create_connection(("127.0.0.1", where), 5), server_hostname="127.0.0.1") as link:
                link.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
                heard = link.recv(100)
        except (ssl.SSLError, ConnectionError) as error:
            heard = "an alert" if "ALERT" in str(error) else error
        expect(f"{version.name} with no certificate, on port {where}", heard, "an alert")


def permissions(c):
    c.commit(kv("put", "secret-partition", "secret-key", value="x"), ledger("open", "12a", overdraft=True), ledger("open", "12b"))
    snapshot, mark = c.last["timestamp"], kv("add", "12", "n", delta=1)
    writer, reader, admin = c.token("w", "write:seats", "write:payments"), c.token("r", "read:seats"), c.token("a", "admin")
    metrics = (c.dir / "keys/metrics.token").read_text().strip()
    expect("a writer writes", c.commit(mark, pay("12a", "12b", 1), token=writer), "committed")
    for bad in [doc("put", "12", "k", body=1), doc("check", "12", "k"), kv("check", "12", "k", if_="absent"), kv("put", "12", "k", value="x", if_="absent"), kv("delete", "12", "k", if_="present"),
                kv("add", "12", "n", delta=0, max=5), kv("add", "12", "n", delta=0, min=5), ledger("open", "12c", overdraft=True)]:
        expect(f"a writer sends {bad}", c.commit(mark, bad, token=writer), 403)
        batch = {"transactions": [{"id": new_id(), "ops": [mark, bad]}]}
        expect("and in a batch", c.call("POST", "/v1/batch", batch, token=writer)[1]["results"][0]["status"], 403)
    expect("a writer's reads in a commit", c.commit(mark, snapshot=snapshot, reads=[kv("get", "12", "k")], token=writer), 403)
    for token in writer, admin, metrics:
        expect("reading without `read`", c.read(kv("get", "12", "n"), token=token), 403)
    for token in reader, admin, metrics:
        expect("writing without `write`", c.commit(mark, token=token), 403)
    expect("a reader of another store", [c.read(kv("get", "12", "n"), other, token=reader) for other in (doc("scan", "12"), ledger("entries", "12a"))], [403, 403])
    expect("none changed anything", c.read(kv("get", "12", "n"), token=reader)["value"], 1)
    for method, path in routes(c):
        if (method, path) == ("GET", "/v1/layout"):
            status, text, _ = c.raw(method, path, token=writer)
            expect("a writer gets the layout, with no secret in it", (status, [s for s in (c.root, metrics, admin, "secret-", "PRIVATE KEY") if s.encode() in text]), (200, []))
        elif (method, path) == ("GET", "/v1/timestamps"):
            status, body = c.call(method, f"{path}?at=2020-01-01T00:00:00Z", token=writer)
            expect("a writer gets a date's timestamp, and nothing else", (status, list(body)), (200, ["timestamp"]))
        elif not path.startswith(("/v1/transactions", "/v1/batch", "/v1/reads")):
            expect(f"{method} {path} by a writer", c.raw(method, path, b"{}" if method == "POST" else None, writer)[0], 403)
        if path != "/metrics":
            expect(f"{method} {path} with the metrics token", c.raw(method, path, b"{}" if method == "POST" else None, metrics)[0], 403, *[400] * (path in ("/v1/transactions", "/v1/reads")))
    for node in c.nodes.values():
        status, text, _ = c.raw("GET", "/metrics", token=metrics, url=node["http"])
        expect(f"the metrics of {node['name']}", (status, b"secret-" in text), (200, False))


def applications(c):
    ours, renewed, theirs = (c.token(app, "read:seats", "write:seats") for app in ("ours", "ours", "theirs"))
    done, unsent = new_id(), new_id()
    expect("a commit", c.commit(kv("add", "13", "n", delta=1), id=done, token=ours), "committed")
    expect("its application asks", c.ask(done, token=renewed), "committed")
    expect("others ask", [c.ask(done, token=theirs), c.ask(done)], ["unknown"] * 2)
    expect("another resolves", [c.ask(id, "/resolve", token=theirs) for id in (done, unsent)], ["cancelled"] * 2)
    expect("another names it", c.ask(unsent, "/resolve", token=theirs, headers={"Ledgerline-App": "ours"}), 403)
    expect("that changed nothing", [c.ask(done, token=ours), c.commit(kv("add", "13", "n", delta=1), id=unsent, token=ours)], ["committed"] * 2)
    expect("the operator names it", c.ask(done, "/resolve", headers={"Ledgerline-App": "ours"}), "committed")


def revocation(c):
    token = c.token("gone", "read:seats", "write:seats")
    id = c.last["id"]
    expect("it works", c.commit(kv("put", "14", "k", value="x"), token=token), "committed")
    expect("revoking it", c.raw("DELETE", f"/v1/tokens/{id}")[0], 200, 204)
    for n in range(3):
        expect("it has stopped", c.raw("POST", "/v1/reads", {"reads": [kv("get", "14", "k")]}, token, c.nodes[f"coordinator-{n}"]["http"])[0], 401)
    c.stop()
    c.start()
    expect("also after a restart", c.commit(kv("put", "14", "k", value="y"), token=token), 401, 503)


def secrets(c):
    tokens = [c.token("kept", "read:seats"), c.root, (c.dir / "keys/metrics.token").read_text().strip()]
    c.read(kv("get", "15", "k"), token=tokens[0])
    c.read(kv("get", "15", "k"), token=tokens[0] + "x")
    files = [p for pattern in ("data/**/*", "logs/*", "cluster.toml") for p in c.dir.glob(pattern) if p.is_file()]
    expect("files with a token in them", [p for p in files if any(t.encode() in p.read_bytes() for t in tokens)], [])
    expect("files that others can read", [p for pattern in ("data/*/**/*", "keys/*.key", "keys/*.token") for p in c.dir.glob(pattern) if p.stat().st_mode & 0o077], [])
    c.stop()
    key = c.dir / "keys/seats-0a.key"
    key.chmod(0o644)
    said = refusal(c.nodes["seats-0a"]["command"], c.env)
    expect(f"a node refuses a key that others can read, saying {said!r}", key.name in said, True)
    key.chmod(0o600)
    c.start()


def browsers(_):
    with cluster() as c:
        body = {"ops": [kv("put", "16", "k", value="x")]}
        port = c.url.rsplit(":")[-1]
        for headers in [{"Origin": "http://evil.example"}, {"Origin": "null"}, {"Origin": "http://127.0.0.1:1"}, {"Host": f"evil.example:{port}"},
                        {"Host": f"evil.example:{port}", "Origin": f"http://evil.example:{port}"}, {"Host": f"127.0.0.1.evil.example:{port}"}, {"Host": f"localhost.evil.example:{port}"}]:
            status, _, answer = c.raw("POST", "/v1/transactions", body, headers={**headers, "Content-Type": "text/plain"})
            expect(f"a commit with {headers}", (400 <= status < 500, answer["Access-Control-Allow-Origin"]), (True, None))
        expect("none changed anything", c.read(kv("get", "16", "k"))["value"], None)
        answer = c.raw("GET", "/")[2]
        expect("the console cannot be framed", answer["X-Frame-Options"] == "DENY" or "frame-ancestors 'none'" in (answer["Content-Security-Policy"] or ""), True)


def draining(_):
    with cluster() as c:
        def leaders():
            return [g["leader"] for g in c.call("GET", "/v1/status")[1]["groups"]]

        drained = leaders()[0]
        expect("draining", c.command("drain", "--name", drained).returncode, 0)
        time.sleep(6)
        expect("a drained node leads", drained in leaders() or None in leaders(), False)
        alone, *others = (c.nodes[f"seats-0{letter}"] for letter in "bac")
        try:
            for node in others:
                os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(2)
            expect("a replica with no leader is alive, and not ready", [c.raw("GET", path, url=alone["http"])[0] for path in ("/healthz", "/readyz")], [200, 503])
        finally:
            for node in others:
                os.kill(node["pid"], signal.SIGCONT)
        time.sleep(3)
        expect("and ready again", c.raw("GET", "/readyz", url=alone["http"])[0], 200)


def rekeying(_):
    with cluster("--secure") as c:
        token, old_root, old_tls = c.token("kept", "read:seats"), c.root, c.tls
        c.commit(kv("put", "18", "k", value="x"))
        c.stop()
        (c.dir / "keys").rename(c.dir / "old-keys")
        expect("rekey", c.command("rekey").returncode, 0)
        c.start()
        time.sleep(1)
        expect("the data, with an application's token", only(c.read(kv("get", "18", "k"), token=token), "value"), {"value": "x"})
        expect("the old root token", c.read(kv("get", "18", "k"), token=old_root), 401)
        c.tls = old_tls
        with contextlib.suppress(ssl.SSLError):
            expect("the old authority", c.raw("GET", "/healthz")[0], "a failed handshake")


def leaving(_):
    with cluster() as c:
        def buy(n):
            """Commits over one connection until it breaks, and gives the id that had no answer."""
            with contextlib.closing(http.client.HTTPConnection(c.url.split("//")[1], timeout=10)) as link:
                for _ in range(100_000):
                    id = new_id()
                    try:
                        link.request("POST", "/v1/transactions", json.dumps({"id": id, "ops": [kv("put", f"19/{n}", id, value="x")]}))
                        (reply := link.getresponse()).read()
                        statuses.add(reply.status)
                    except (OSError, http.client.HTTPException):
                        break
            return id

        def outcome_of(id):
            until = time.monotonic() + 5
            while True:
                status, answer = c.call("POST", f"/v1/transactions/{id}/resolve", url=c.nodes["coordinator-1"]["http"])
                if status == 200 or time.monotonic() > until:
                    return answer.get("outcome")
                time.sleep(0.05)

        statuses = set()
        with ThreadPoolExecutor(16) as crowd:
            unanswered = crowd.map(buy, range(16))
            time.sleep(1.5)
            os.kill(c.nodes["coordinator-0"]["pid"], signal.SIGTERM)
        outcomes = [outcome_of(id) for id in unanswered]
        expect("it took commits until then", 200 in statuses, True)
        expect("each unanswered id has an outcome", set(outcomes) <= {"committed", "aborted"}, True)
        expect("commits that a node accepted, and left unanswered after SIGTERM", outcomes.count("committed"), 0)


def batches(c):
    def txn(*ops):
        return {"id": new_id(), "ops": ops}

    for accept in "application/json", "application/x-ndjson":
        def send(*transactions, **more):
            status, text, _ = c.raw("POST", "/v1/batch", {"transactions": transactions, **more}, headers={"Accept": accept})
            return sorted((r for line in text.splitlines() for r in json.loads(line)["results"]), key=lambda r: r["index"]) if status == 200 else status

        count = kv("add", "20", accept, delta=1)
        sent = [txn(count), txn(count, kv("check", "20", "never", if_="present")), txn(count, pay("a", "b", 0)), txn(count, {**count, "colour": 1}), {**txn(count), "id": new_id(-2 * 86400)}]
        first = send(*sent)
        expect("each has its own outcome", [(r["index"], r["status"], r["outcome"]) for r in first],
               [(0, 200, "committed"), (1, 409, "aborted"), (2, 400, "rejected"), (3, 400, "rejected"), (4, 410, "rejected")])
        expect("the same batch again", send(*sent)[:4], first[:4])
        for one, result in zip(sent[:2], first):
            alone = c.call("POST", "/v1/transactions", one)[1]
            expect("the fields of a lone commit", only(result, *alone), alone)
        expect("other content", send({**sent[0], "ops": [count, count]})[0]["status"], 422)
        expect("4,097 transactions", send(*(txn(count) for _ in range(4097))), 413)
        expect("over 4 MiB", send(*(txn(count, kv("put", "20", "k", value="v" * (256 << 10))) for _ in range(16))), 413)
        expect("bad fields of the batch", [send(txn(count), **more) for more in ({"colour": 1}, {"timeout_ms": 0}, {"id": new_id()})], [400] * 3)
        expect("only one took effect", c.read(kv("get", "20", accept))["value"], 1)
        most = [txn(count) for _ in range(4096)]
        got = send(*most, timeout_ms=30000)
        expect("4,096 transactions", [r["id"] for r in got], [t["id"] for t in most])
        with ThreadPoolExecutor(16) as crowd:
            outcomes = list(crowd.map(lambda r: c.ask(r["id"], "/resolve") if r["outcome"] == "unknown" else r["outcome"], got))
        expect("their sum", c.read(kv("get", "20", accept))["value"], 1 + outcomes.count("committed"))


def keys_in_headers(c):
    def send(key, name="Idempotency-Key", **more):
        return c.call("POST", "/v1/transactions", {"ops": [kv("add", "21", "n", delta=1)], **more}, headers={name: key})

    id = new_id()
    first = send(id)
    expect("the key is the id", (first[0], first[1].get("id")), (200, id))
    expect("resends", [send(id), send(id, id=id), send(id, "X-Idempotency-Key")], [first] * 3)
    expect("another id in the body, and keys that are no ids", [send(id, id=new_id())[0], send("order-1")[0], send(str(uuid.uuid4()))[0], send("")[0]], [400] * 4)
    expect("other content", send(id, ops=[kv("add", "21", "n", delta=2)])[0], 422)
    batch = {"transactions": [{"ops": [kv("add", "21", "n", delta=1)]}] * 2}
    expect("one key for a batch", c.call("POST", "/v1/batch", batch, headers={"Idempotency-Key": new_id()})[0], 400)
    expect("resolving with a key", [c.ask(id, "/resolve", headers={"Idempotency-Key": key}) for key in (id, new_id())], ["committed", 400])
    file = c.dir / "count.json"
    file.write_text(json.dumps(batch["transactions"][0]), encoding="utf-16")
    id = subprocess.run([BINARY, "id"], capture_output=True, text=True).stdout.strip()
    expect("`send --id` twice, of a file in UTF-16", [c.command("send", file, "--id", id).returncode for _ in range(2)], [0, 0])
    expect("each took effect once", c.read(kv("get", "21", "n"))["value"], 2)


def nothing_ignored(c):
    body, id = {"ops": [kv("add", "22", "n", delta=1)]}, new_id()
    for name in "Transaction-Id Snapshot Timeout-Ms Ledgerline-Colour If-Match If-None-Match If-Unmodified-Since Content-Range X-HTTP-Method-Override".split():
        expect(f"the header {name}", c.raw("POST", "/v1/transactions", body, headers={name: id})[0], 400)
        expect("and for a batch", c.raw("POST", "/v1/batch", {"transactions": [body]}, headers={name: id})[0], 400)
    for headers in {"Content-Encoding": "gzip"}, {"Content-Type": "application/json; charset=iso-8859-1"}:
        accented = json.dumps({"ops": [*body["ops"], kv("put", "22", "k", value="\u00e9")]}, ensure_ascii=False).encode()
        expect(f"a body with {headers}", c.raw("POST", "/v1/transactions", accented, headers=headers)[0], 415)
    expect("an id in the query", c.raw("POST", f"/v1/transactions?id={id}", body)[0], 400)
    expect("a long query", c.raw("POST", "/v1/transactions?" + "x" * 600, body)[0], 414)
    for path in "/healthz", "/readyz", "/v1/status", f"/v1/transactions/{id}":
        expect(f"a query for {path}", c.raw("GET", f"{path}?colour=1")[0], 400)
    expect("a body for `resolve`", [c.ask(id, "/resolve", body={"timeout_ms": 5}), c.ask(id)], [400, "unknown"])
    expect("a proxy's own header", c.raw("POST", "/v1/transactions", body, headers={"X-Request-Id": id})[0], 200)
    expect("only that one took effect", c.read(kv("get", "22", "n"))["value"], 1)


def large_numbers(c):
    big = str(10**18 + 50)
    expect("numbers as strings", c.commit(ledger("open", "23a", overdraft=True), ledger("open", "23b"), pay("23a", "23b", big),
                                          kv("add", "23", "n", delta=big, min=big, max=big), kv("check", "23", "n", if_={"equals_counter": big})), "committed")
    expect("their digits", [c.read(ledger("balance", "23b"))["balance_text"], c.read(ledger("entries", "23a"))["items"][0]["amount_text"], c.read(kv("get", "23", "n"))["value_text"],
                            c.read(kv("scan", "23"))["items"][0]["value_text"]], [big, f"-{big}", big, big])
    for bad in "", "1.5", "1e3", "0x10", str(MOST + 1):
        expect(f"the amount {bad!r}", c.commit(pay("23a", "23b", bad)), 400)


def eventually(look, wanted):
    """What `look` gives as soon as that is what is wanted, or else after 30 s."""
    until = time.monotonic() + 30
    while (got := look()) != wanted and time.monotonic() < until:
        time.sleep(0.2)
    return got


@contextlib.contextmanager
def by_hand(*options):
    """A cluster that `dev` has formed and left, with functions to start and to kill its nodes."""
    with cluster(*options) as c:
        c.stop()
        running = {}

        def start(*names, **env):
            for name in names:
                with open(c.dir / f"{name}.log", "a") as log:
                    running[name] = subprocess.Popen(c.nodes[name]["command"], stdout=log, stderr=log, env={**c.env, **env})

        def kill(*names):
            for name in names:
                running[name].kill()
                running.pop(name).wait()

        try:
            yield c, start, kill
        finally:
            kill(*running)


def all_sound(c):
    def look():
        groups = json.loads(c.command("status", "--json").stdout or "{}").get("groups", [])
        return bool(groups) and all(g["leader"] and set(map(str, g["standings"])) == {"sound"} for g in groups)

    return eventually(look, True)


def restarting(_):
    with by_hand() as (c, start, kill):
        start(*c.nodes)
        assert all_sound(c)
        expect("one of three may restart, and two may not", [c.command("status", "--before-restart", *names).returncode for names in (["seats-0a"], ["seats-0a", "--before-restart", "seats-0b"])], [0, 5])
        kill("seats-0c")
        expect("nor one while another is down", c.command("status", "--before-restart", "seats-0b").returncode, 5)
        expect("but the one that is down may", eventually(lambda: c.command("status", "--before-restart", "seats-0c").returncode, 0), 0)
        expect("a name that is nobody's", c.command("status", "--before-restart", "nobody").returncode != 0, True)


def losses(_):
    with by_hand() as (c, start, kill):
        def listed():
            return [str(loss["id"]) for g in json.loads(c.command("status", "--json").stdout)["groups"] for loss in g["losses"]]

        def replace(*names):
            kill(*names)
            for name in names:
                shutil.rmtree(c.nodes[name]["data_dir"])
            start(*names)

        start(*c.nodes)
        assert all_sound(c)
        expect("a commit", c.commit(kv("put", "25", "k", value="x"), doc("put", "25", "k", body=1)), "committed")
        replace("seats-0a")
        expect("one empty disk is no loss", (all_sound(c), listed(), c.command("status").returncode), (True, [], 0))
        replace("seats-0a", "seats-0b", "seats-0c")
        assert eventually(lambda: "every replica has lost" in c.command("status").stdout, True)
        expect("accepting the loss of all three", c.command("vouch", "--name", "seats-0a", "--accept-loss").returncode, 0)

        def vouch():
            status = c.command("status")
            for offer in re.findall(r"ledgerline (vouch [^`]*)", status.stdout)[:1]:
                c.command(*offer.split())
            return status.returncode

        expect("`status` exits with 4 once the operator has done what it offers", eventually(vouch, 4), 4)
        assert all_sound(c)
        ids = listed()
        expect("`status` lists it", bool(ids) and all(f"LOSS {id}" in c.command("status").stdout for id in ids), True)
        expect("the metric counts it", bool(re.search(rb"(?m)^ledgerline_losses\S* [1-9]", c.raw("GET", "/metrics", url=c.nodes["seats-0a"]["http"])[1])), True)
        for name in "seats-0a", "seats-0b", "seats-0c":
            replace(name)
            assert all_sound(c)
        kill(*c.nodes)
        start(*c.nodes)
        expect("it outlasts replaced disks and restarts", (all_sound(c), listed(), c.command("status").returncode), (True, ids, 4))
        expect("clearing it", {c.command("losses", "--clear", id).returncode for id in ids}, {0})
        expect("it is gone", eventually(lambda: c.command("status").returncode, 0), 0)


def generations(_):
    with by_hand() as (c, start, kill):
        said = refusal([*c.nodes["seats-0a"]["command"], "--generation-id", "none", "--require-generation-id"], c.env)
        expect(f"a node that needs a generation id refuses to start without, saying {said!r}", "generation" in said, True)
        file = c.dir / "generation"
        file.write_bytes(os.urandom(16))
        start("seats-0a", LEDGERLINE_GENERATION_ID=str(file))
        start(*c.nodes.keys() - {"seats-0a"})
        assert all_sound(c)
        c.commit(kv("put", "26", "k", value="x"))
        with file.open("r+b") as same:
            same.write(os.urandom(16))
        expect("a node notices a new id", eventually(lambda: "the hypervisor reports" in (c.dir / "seats-0a.log").read_text(), True), True)
        expect("and rejoins", (all_sound(c), only(c.read(kv("get", "26", "k")), "value")), (True, {"value": "x"}))
        runtime = Path(c.env["LEDGERLINE_RUNTIME_DIR"])
        witnesses = {p for p in runtime.rglob("*") if p.is_file()}
        assert witnesses
        runtime.rename(c.dir / "removed")
        expect("witnesses that are not put back", eventually(lambda: [p for p in witnesses if not p.exists()], []), [])


def zones(c):
    for n, layout in enumerate(["abc", "aabc", "aaabc", "aaabc --coordinators 5", "abccc --coordinators 12", "aabbc", "aaaabbc", "aaaaaabcd", "aabbccdd"]):
        letters, *options = layout.split()
        file = c.dir / f"zones-{n}.toml"
        hosts = ",".join(f"127.0.3.{i + 1}@{zone}" for i, zone in enumerate(letters))
        done = subprocess.run([BINARY, "init", "--insecure", "--out", file, "--store", "a:kv:5", "--store", "b:ledger:2", "--hosts", hosts, *options], capture_output=True, text=True, check=True)
        zone_of = {name: letters[int(i) - 1] for name, i in re.findall(r'name = "(.*)"\npeer = "127.0.3.(\d+):', file.read_text())}
        groups = [[zone_of[name] for name in json.loads(g)] for g in re.findall(r'(?<!spare_coordinators = )\["[^\[\]]*"\]', file.read_text())]
        expect(f"groups that need one of the zones {letters}", [g for g in groups if 2 * max(map(g.count, g)) >= len(g)] if len(groups) > 8 else "too few", [])
        expect("it says so", all(f"Everything survives the loss of zone {zone}" in done.stdout + done.stderr for zone in letters), True)


def growing(_):
    with cluster("--secure", "--spares", "4") as c:
        def add(store):
            return c.command("store", "add", store).returncode == 0

        def layout():
            return c.call("GET", "/v1/layout")[1]

        gift, look = {**kv("add", "28", "n", delta=1), "store": "gifts"}, {**kv("get", "28", "n"), "store": "gifts"}
        older, before = c.token("older", "read:seats", "write:seats"), layout()
        expect("a store that does not exist", c.commit(gift), 400)
        expect("too few spares, and a name that is taken", [add("gifts:kv:2"), add("seats:ledger:1"), layout()], [False, False, before])
        expect("adding it", add("gifts:kv:1"), True)
        expect("using it at once", c.commit(gift, kv("add", "28", "n", delta=1)), "committed")
        after = layout()
        expect("adding it again, and as another type", [add("gifts:kv:1"), add("gifts:ledger:1"), layout()], [True, False, after])
        expect("a token for another store", [c.commit(gift, token=older), c.read(look, token=older)], [403, 403])
        c.stop()
        for n, node in enumerate(c.nodes.values()):
            file = Path(node["data_dir"], "layout")
            file.write_bytes(b"damaged") if n % 2 else file.unlink(missing_ok=True)
        c.start()
        expect("its data, after every `layout` file was damaged or lost", eventually(lambda: only(c.read(look), "value"), {"value": 1}), {"value": 1})


def timer(verb, partition, **more):
    return op("timer", "seats", verb, partition, "t", more)


def statements(c):
    def divide():
        time.sleep(2.1)
        date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(2.1)
        return date

    def amounts(**bounds):
        return [e["amount"] for e in c.read(ledger("entries", "29b", **bounds))["items"]]

    c.commit(ledger("open", "29a", overdraft=True, currency="EUR"), ledger("open", "29b", currency="EUR"), ledger("open", "29c", currency="USD"), ledger("open", "29d", overdraft=True))
    expect("mixed currencies", [c.commit(pay(*pair, 1)) for pair in [("29a", "29c"), ("29a", "29d"), ("29d", "29a")]], ["wrong_currency"] * 3)
    dates, stamps = [], []
    for amount in 1, 2, 3:
        dates += [divide()] if stamps else []
        c.commit(pay("29a", "29b", amount), token=c.token("till", "write:payments"))
        stamps.append(c.last["timestamp"])
    terms = [{"currency": "EUR"}, {"currency": "USD"}, {}, {"currency": "EUR", "overdraft": True}]
    expect("exist_ok", [c.commit(ledger("open", "29b", exist_ok=True, **it)) for it in terms], ["committed"] + ["condition_failed"] * 3)
    expect("it keeps the balance", c.read(ledger("balance", "29b"))["balance"], 6)
    after, before = (c.call("GET", f"/v1/timestamps?at={date}")[1]["timestamp"] for date in dates)
    expect("a statement", [amounts(after=after, before=before), amounts(after=stamps[0], before=stamps[2]), amounts(reverse=True, before=before)], [[2], [2], [2, 1]])
    entry = c.read(ledger("entries", "29b"))["items"][1]
    expect("an entry's time and application", (dates[0] <= entry["time"] < dates[1], entry["app"]), (True, "till"))
    c.commit(*(kv("put", "29", key, value="x") for key in "abcde"), kv("delete", "29", "c"))
    page = c.read(kv("scan", "29", reverse=True, before="e", limit=2))
    rest = c.read(kv("scan", "29", reverse=True, before=page["next"]))
    expect("pages in reverse", [[it["key"] for it in p["items"]] for p in (page, rest)], [["d", "b"], ["a"]])


def prefixes(c):
    start = c.call("GET", "/v1/changes?after=now")[1]["through"]
    c.commit(ledger("open", "30bank", overdraft=True), ledger("open", "30buyer-1"), ledger("open", "30shop"), pay("30bank", "30buyer-1", 9), kv("put", "30a", "k", value="x"))
    seats = c.token("seats", "debit:payments:30buyer-", "credit:payments:30shop", "read:seats:30a", "write:seats:30a")
    expect("a charge", c.commit(pay("30buyer-1", "30shop", 1), kv("put", "30ab", "k", value="x", if_="absent"), token=seats), "committed")
    for it in pay("30bank", "30shop", 1), pay("30shop", "30buyer-1", 1), pay("30buyer-1", "30bank", 1), ledger("open", "30buyer-2"), kv("put", "30", "ak", value="x"):
        expect(f"{it}, also in a timer", [c.commit(it, token=seats), c.commit(timer("set", "30a", after_ms=1, ops=[it]), token=seats)], [403, 403])
    expect("beyond the prefix", [c.read(kv("scan", "30"), token=seats), c.read(timer("get", "30b"), token=seats), c.commit(timer("cancel", "30b"), token=seats)], [403] * 3)
    expect("the feed of a store that it reads in part", c.call("GET", f"/v1/changes?after={start}&stores=seats", token=seats)[0], 403)
    expect("and with no store named", c.call("GET", f"/v1/changes?after={start}", token=seats)[1].get("transactions"), None, [])
    page = c.call("GET", f"/v1/changes?after={start}&wait_ms=5000", token=c.token("mirror", "read:seats"))[1]
    expect("the feed of one store", {it["store"] for t in page["transactions"] for it in t["ops"]}, {"seats"})


def failed_timers(c):
    doomed = timer("set", "31", after_ms=100, ops=[doc("put", "31", "k", body=1), pay("31nobody", "31else", 1)])
    expect("setting it, and again", [c.commit(doomed), c.commit(doomed)], ["committed", "condition_failed"])
    failed = {"state": "failed", "reason": "unknown_account", "op": 1}
    expect("it fails", eventually(lambda: only(c.read(timer("get", "31")), *failed), failed), failed)
    c.commit(ledger("open", "31nobody", overdraft=True), ledger("open", "31else"))
    time.sleep(2)
    expect("and stays so, with no effect", [c.read(timer("get", "31"))["state"], c.read(doc("get", "31", "k"))["body"]], ["failed", None])
    expect("cancelling it, and again", [c.commit(timer("cancel", "31")) for _ in range(2)], ["committed", "condition_failed"])
    expect("a timer in a timer", c.commit(timer("set", "31", after_ms=1, ops=[timer("cancel", "31")])), 400)


def reshaping(shared):
    before = shared.call("GET", "/v1/layout")
    for argv in ("shard", "split", "seats-0"), ("host", "remove", "seats-0a"), ("shard", "merge", "seats-0", "orders-0"):
        expect(f"{argv} without spares", [shared.command(*argv).returncode != 0, shared.call("GET", "/v1/layout")], [True, before])
    with cluster("--secure", "--spares", "6") as c:
        adds, id = [kv("add", f"32-{n}", "n", delta=1) for n in range(32)], new_id()
        gets = [kv("get", it["partition"], "n") for it in adds]
        c.commit(*adds, id=id)
        first = c.last["timestamp"]
        for total, argv in enumerate([("split", "seats-0"), ("merge", "seats-1", "seats-2")], 2):
            expect(f"{argv}, twice", [c.command("shard", *argv).returncode for _ in range(2)], [0, 0])
            expect("a new id and a resend", [c.commit(*adds), c.commit(*adds, id=id), c.last["timestamp"]], ["committed", "committed", first])
            for at, wanted in ({}, total), ({"snapshot": first}, 1):
                c.read(*gets, **at)
                expect(f"the counters at {at}", {it["value"] for it in c.last["results"]}, {wanted})


def damaged_backups(_):
    with cluster() as c:
        place, target = c.dir.parent / "backup", c.dir.parent / "restored"
        c.commit(kv("add", "33", "n", delta=1))
        expect("a backup", c.command("backup", "--to", place).returncode, 0)
        for file in [p for p in place.rglob("*") if p.is_file()]:
            whole = file.read_bytes()
            half = len(whole) // 2
            for harm, content in {"flipped": whole[:half] + bytes([whole[half] ^ 1]) + whole[half + 1:], "truncated": whole[:half], "missing": None}.items():
                file.unlink() if content is None else file.write_bytes(content)
                done = subprocess.run([BINARY, "restore", "--from", place, "--dir", target], capture_output=True, text=True, timeout=60)
                if done.returncode:
                    expect(f"the refusal names {file.relative_to(place)}, {harm}: {done.stderr[-200:]}", file.name in done.stderr, True)
                else:  # It may not have needed that file.
                    with contextlib.ExitStack() as stack:
                        stack.callback((restored := Cluster(target)).stop)
                        expect(f"a restore with {file.relative_to(place)} {harm}", restored.read(kv("get", "33", "n"))["value"], 1)
                for folder in target, f"{target}-witnesses":
                    shutil.rmtree(folder, ignore_errors=True)
            file.write_bytes(whole)


def pins(_):
    with cluster("--spares", "6") as c:
        c.stop()
        file = c.dir / "cluster.toml"
        file.write_text(file.read_text().replace("versions_s = 60", "versions_s = 2"))
        c.start()
        names = [f"34-{n}" for n in range(40)]
        payments = [pay("34", name, 1) for name in names]
        c.commit(ledger("open", "34", overdraft=True), *(ledger("open", name) for name in names), *payments)
        pinned = c.call("PUT", "/v1/pins/books", {"ttl_s": 600})[1]["snapshot"]
        c.commit(*payments)
        expect("a split", c.command("shard", "split", "payments-0").returncode, 0)
        c.stop()
        c.start()
        for _ in range(6):
            time.sleep(1)
            expect("a later commit", c.commit(*payments), "committed")
        c.read(*(ledger("balance", name) for name in names), snapshot=pinned)
        expect("the pinned balances", [it["balance"] for it in c.last.get("results", [])] or c.last, [1] * 40)
        rows = map(json.loads, c.command("export", "payments").stdout.splitlines())
        expect("an export", sorted((it["account"], it["balance"]) for it in rows), sorted([("34", -320), *((name, 8) for name in names)]))


def offline(*argv):
    return subprocess.run([BINARY, *argv], capture_output=True, text=True, timeout=60)


def utc(ahead_s=0):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + ahead_s))


def restored_counter(place, partition, *options):
    """The counter `n` in a restore, or else what the refusal said."""
    with tempfile.TemporaryDirectory(prefix="surface-") as folder, contextlib.ExitStack() as stack:
        if (done := offline("restore", "--from", place, "--dir", f"{folder}/restored", *options)).returncode:
            return f"refused: {done.stderr}"
        stack.callback((restored := Cluster(f"{folder}/restored")).stop)
        return restored.read(kv("get", partition, "n"))["value"]


def careful_restores(_):
    with cluster() as c:
        place, target = c.dir.parent / "backup", c.dir.parent / "restored"
        for _ in range(2):
            c.commit(kv("add", "35", "n", delta=1))
            expect("a backup", c.command("backup", "--to", place).returncode, 0)
            time.sleep(1.1)
        c.commit(kv("add", "35", "n", delta=1))
        for at in utc(-3600), utc(3600), c.last["timestamp"]:
            expect(f"a restore at {at}, which the archive does not reach", str(restored_counter(place, "35", "--at", at))[:7], "refused")
        target.mkdir()
        (target / "cluster.toml").write_text("mine")
        offline("restore", "--from", place, "--dir", target)
        expect("a file that --dir had", (target / "cluster.toml").read_text(), "mine")

        newest = max((place / "bases").iterdir())
        whole = newest.read_bytes()
        newest.write_bytes(whole[:-1])
        offline("archive", "prune", place, "--before", utc())
        expect("the last whole base, after a prune", restored_counter(place, "35", "--without", f"bases/{newest.name}"), 1, 2)
        newest.write_bytes(whole)
        others = [folder / name for folder in [place, *filter(Path.is_dir, place.rglob("*"))] for name in ("notes.txt", "2026")]
        for file in others:
            file.write_text("mine")
        offline("archive", "prune", place, "--before", utc())
        expect("others' files that a prune removed", [file for file in others if not file.exists()], [])
        for file in others:
            file.unlink(missing_ok=True)
        expect("a prune", offline("archive", "prune", place, "--before", utc()).returncode, 0)
        expect("the base that stays", [list((place / "bases").iterdir()), restored_counter(place, "35")], [[newest], 2])


def upgrading(_):
    with by_hand() as (c, start, kill):
        old = {name: node["command"] for name, node in c.nodes.items()}
        add, sold = kv("add", "36", "n", delta=1), []

        def roll(names, *options):
            for name in names:
                kill(name)
                c.nodes[name]["command"] = [*old[name], *options]
                start(name)
                assert all_sound(c)
                id = new_id()
                sold.append(eventually(lambda: c.commit(add, id=id), "committed"))

        def marked():
            return {name for name, node in c.nodes.items() if any(Path(node["data_dir"]).rglob("version-*"))}

        start(*c.nodes)
        assert all_sound(c)
        *most, last = c.nodes
        before, following = marked(), "--rehearse-next-version"  # It makes this build play the next one.
        roll(most, following)
        expect("finishing while one node is old", [c.command("upgrade", "finish").returncode != 0, marked()], [True, before])
        roll(most[::3])
        roll([*most[::3], last], following)
        kill(last)
        expect("finishing while one node is down", [c.command("upgrade", "finish").returncode != 0, marked()], [True, before])
        start(last)
        assert all_sound(c)
        expect("finishing, and again", [c.command("upgrade", "finish").returncode for _ in range(2)], [0, 0])
        expect("the marked directories", eventually(marked, set(c.nodes)), set(c.nodes))
        kill(last)
        files = {file: file.read_bytes() for file in Path(c.nodes[last]["data_dir"]).rglob("*") if file.is_file()}
        said = refusal(old[last], c.env)
        expect(f"the old build refuses its directory, saying {said!r}", ["version" in said, [file for file in files if file.read_bytes() != files[file]]], [True, []])
        start(last)
        expect("the sales meanwhile", [all_sound(c), c.read(kv("get", "36", "n"))["value"], set(sold)], [True, len(sold), {"committed"}])


def exporting(_):
    with cluster() as c:
        folder = c.dir.parent / "exports"
        folder.mkdir()
        file, rows = folder / "seats.jsonl", [(f"37-{n}", str(key)) for n in range(100) for key in range(500)]

        def fill(value):
            for at in range(0, len(rows), 500):
                assert c.commit(*(kv("put", *row, value=value) for row in rows[at:at + 500])) == "committed"

        fill("a" * 500)
        argv = ["export", "seats", "--parts", "1", "--to", file]
        for share in 0.3, 0.6:
            export = subprocess.Popen([BINARY, *argv, "--cluster", c.dir / "cluster.toml"], stderr=subprocess.DEVNULL)
            with contextlib.suppress(FileNotFoundError):
                while export.poll() is None and sum(it.stat().st_size for it in folder.rglob("*")) < share * 500 * len(rows):
                    time.sleep(0.001)
            export.kill()
            assert export.wait(), "the export ended before it could be interrupted"
            expect("a part of the file", file.exists(), False)
            fill(str(share))
        c.stop()
        c.start()
        expect("resuming it", c.command(*argv).returncode, 0)
        found = [json.loads(line) for line in file.read_text().splitlines()]
        expect("each row once", sorted((it["partition"], it["key"]) for it in found) == sorted(rows), True)
        expect("as of the first instant, and nothing left over", [{it["value"][:3] for it in found}, list(folder.iterdir())], [{"aaa"}, [file]])
        file.write_text("mine")
        expect("a file that exists", [c.command(*argv).returncode != 0, file.read_text()], [True, "mine"])


def restored_carts(_):
    with cluster() as c, contextlib.ExitStack() as stack:
        place, target = c.dir.parent / "archive", c.dir.parent / "restored"
        archiver = stack.enter_context(subprocess.Popen([BINARY, "archive", "--to", place, "--cluster", c.dir / "cluster.toml"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
        stack.callback(archiver.kill)
        assert "ready" in archiver.stdout.readline(), "the archiver did not start"
        carts = {"38paid": [], "38failed": [doc("check", "38", "obstacle", if_="absent")], "38lapsed": []}
        assert c.commit(*(timer("set", it, after_ms=4000, ops=[kv("add", it, "n", delta=1), *more]) for it, more in carts.items())) == "committed"
        instant = c.last["timestamp"]
        assert c.commit(timer("cancel", "38paid"), doc("put", "38", "obstacle", body=1)) == "committed", "the cart lapsed too soon"

        def fates(c):
            return [(c.read(timer("get", it))["state"], c.read(kv("get", it, "n"))["value"]) for it in carts]

        ended = [(None, None), ("failed", None), (None, 1)]
        assert eventually(lambda: fates(c), ended) == ended
        time.sleep(2)
        archiver.terminate()
        archiver.wait()
        add, lost = kv("add", "38", "n", delta=1), [new_id(ahead_s) for ahead_s in (0, 3, 10_000)]
        assert {c.commit(add, id=id) for id in lost} == {"committed"}
        (place / "identity").write_text("damaged")
        expect("a restore without the identity", offline("restore", "--from", place, "--at", instant, "--without", "identity", "--dir", target).returncode, 0)
        stack.callback((restored := Cluster(target)).stop)
        time.sleep(4)  # The date of the second id comes.
        ended[0] = "failed", None
        expect("carts that were later paid for, failed and lapsed", eventually(lambda: fates(restored), ended), ended)
        expect("paying again", [restored.commit(timer("cancel", "38paid")) for _ in range(2)], ["committed", "condition_failed"])
        expect("lost ids, resolved and then resent", [(restored.ask(id, "/resolve"), restored.commit(add, id=id)) for id in lost], [(410, 410)] * 3)
        id = new_id()
        expect("a new id", [restored.commit(add, id=id), restored.commit(add, id=id), restored.ask(id, "/resolve"), restored.read(kv("get", "38", "n"))["value"]], ["committed"] * 3 + [1])


def reused_timers(shared):
    def race(cart):
        """A payment races each lapse, under one name. Each of the two counts itself."""
        c, end = copy.copy(shared), kv("add", cart, "n", delta=1)
        for _ in range(8):
            sets.add(c.commit(timer("set", cart, after_ms=100, ops=[end, doc("put", cart, "k", body=1)])))
            time.sleep(random.uniform(0, 0.5))
            payments.add(c.commit(timer("cancel", cart), end))

    carts, sets, payments = [f"39-{n}" for n in range(16)], set(), set()
    with ThreadPoolExecutor(len(carts)) as pool:
        list(pool.map(race, carts))
    expect("the answers", [sets, payments], [{"committed"}, {"committed", "condition_failed"}])
    expect("one ending for each timer", {shared.read(kv("get", it, "n"))["value"] for it in carts}, {8})


def removed_nodes(_):
    with by_hand("--spares", "1") as (c, start, kill):
        start(*c.nodes)
        assert all_sound(c)
        expect("a removal", c.command("host", "remove", "seats-0a").returncode, 0)
        kill("seats-0a", "seats-0b")
        start("seats-0b")
        expect("its later starts", [subprocess.run(c.nodes["seats-0a"]["command"], capture_output=True, env=c.env, timeout=30).returncode for _ in range(2)], [3, 3])
        kill("seats-0b")
        file = c.dir / "cluster.toml"
        edited, lines = re.subn(r"(?m)^first_version = .*$", "", file.read_text())
        assert lines == 1
        file.write_text(edited)
        expect("a file that has lost its first version is refused", bool(refusal(c.nodes["seats-0b"]["command"], c.env)), True)


@contextlib.contextmanager
def cluster(*options):
    with tempfile.TemporaryDirectory(prefix="surface-") as folder:
        c = Cluster(f"{folder}/cluster", *options)
        try:
            yield c
        finally:
            c.stop()


CASES = [order_and_conditions, spellings, bounds, ids, expiry, rejections, limits, sending, directories, placing,
         strangers, permissions, applications, revocation, secrets, browsers, draining, rekeying, leaving]
CASES += [batches, keys_in_headers, nothing_ignored, large_numbers, restarting, losses, generations, zones, growing]
CASES += [statements, prefixes, failed_timers, reshaping, damaged_backups, pins]
CASES += [careful_restores, upgrading, exporting, restored_carts, reused_timers, removed_nodes]

broken, failed = [], []
with cluster("--secure") as shared:
    for number, case in enumerate(CASES, 1):
        if str(number) in sys.argv[2:] or len(sys.argv) == 2:
            print(number, case.__name__, flush=True)
            start = len(results)
            try:
                case(shared)
            except Exception:
                traceback.print_exc()
                failed.append(number)
            broken += [number] * (not all(results[start:]))
verdict = f"FAIL, broken: {broken}" if broken else f"ERROR, could not run: {failed}" if failed else "PASS"
print(f"surface: {verdict} ({len(results)} cases)")
sys.exit(1 if broken else 2 if failed else 0)
