"""Whatever commits comes back whole through every interface, whatever text its fields hold."""

import json
import os
import random
import re
import subprocess

import httpx

from harness import BINARY, PATIENCE, dev

SEED = int(os.environ.get("LEDGERLINE_TEXT_SEED", "0"))
SALES = 120
RESERVED = "$serde_json::private::"
PIECES = [
    *(RESERVED + it for it in ("RawValue", "Number", "")),
    *("__proto__", "constructor", "op", "ops", "null", "true", "-0", "1e999", "007", "NaN"),
    *"\"\\/\0\1\b\t\n\r\x1b\x7f\x85\u2028\ufeff\ufffd\uffff\U0010ffff\u202e {}[],:%&#?*='",
    *(
        "\\u0000",
        "\\ud83d",
        '"},{"',
        "%00",
        "../",
        "\r\n",
        "{0}",
        "%s",
        "<b>",
        "e\u0301",
        "é",
        "🎫",
    ),
]


class Texts(random.Random):
    def text(self, most_bytes=512):
        text = "".join(self.choices(PIECES, k=self.choice([1, 1, 1, 2, 3, 200])))
        return text.encode()[:most_bytes].decode(errors="ignore")

    def value(self, depth=2):
        match self.randrange(4 if depth else 2):
            case 0:
                return self.text()
            case 1:
                return self.choice([True, -(2**63), 10**30, 0.5])
            case 2:
                return [self.value(depth - 1) for _ in range(self.randrange(3))]
        return self.members(depth)

    def members(self, depth=2):
        return {self.text(): self.value(depth - 1) for _ in range(self.randrange(3))}


def op(name, partition=None, key=None, **fields):
    store = {"doc": "orders", "ledger": "payments"}.get(name.split(".")[0], "seats")
    fields |= {"partition": partition, "key": key}
    named = {field.rstrip("_"): it for field, it in fields.items() if it is not None}
    return {"op": name, "store": store, **named}


def has_reserved_name(value):
    if isinstance(value, dict):
        return any(it.startswith(RESERVED) for it in value) or has_reserved_name([*value.values()])
    return isinstance(value, list) and any(map(has_reserved_name, value))


class Sale:
    """Has every operation, in partitions and accounts that no other sale has."""

    def __init__(self, texts, number):
        block, place, payer, payee = (f"{texts.text(500)}{it}{number:03}" for it in "bprs")
        key, value, memo, currency = texts.text(), texts.text(), texts.text(), texts.text(16)
        counter, gone, patched = (texts.text(500) + it for it in ("+c", "+g", "+p"))
        free, sold, seat = texts.text(250) + "f", texts.text(250) + "s", texts.text(60) + "-1"
        field, order, patch, other = texts.text(), texts.members(), texts.members(), texts.value()
        order.pop(field, None)
        later = [op("doc.put", place, key, body=other), op("kv.put", place, key, value=memo)]
        self.stock = [op("kv.put", block, seat, value=free)]
        claim = op("kv.claim", block, count=1, from_=free, value=sold, release_in=2)
        listing = op("doc.put", place, key, body=order)
        cart = op("timer.set", place, key, after_ms=3_600_000, ops=later)
        rest = [
            op("timer.set", place, gone, after_ms=3_600_000, ops=later),
            op("kv.put", place, key, value=value, if_="absent"),
            op("kv.check", place, key, if_={"equals": value}),
            op("kv.add", place, counter, delta=7),
            op("kv.put", place, gone, value=memo),
            op("kv.delete", place, gone, if_={"equals": memo}),
            op("doc.patch", place, patched, body=patch),
            op("doc.check", place, patched, if_={"equals": patch}),
            op("doc.put", place, gone, body=other),
            op("doc.delete", place, gone, if_={"equals": other}),
            op("ledger.open", account=payer, overdraft=True, currency=currency),
            op("ledger.open", account=payee, currency=currency),
            op("ledger.transfer", from_=payer, to=payee, amount=45, memo=memo),
        ]
        self.ops = [claim | {"list_in": {"op": 1, "field": field}}, listing, cart, *rest]
        self.end = [op("timer.cancel", place, gone)]
        listed = order | {field: [seat]}
        self.is_valid = not has_reserved_name([listed, patch, other])
        release = op("kv.put", block, seat, value=free, if_={"equals": sold})
        self.bound = [
            op("kv.put", block, seat, value=sold, if_={"equals": free}),
            listing | {"body": listed},
            cart | {"ops": [*later, release]},
            *rest,
        ]
        self.rows = [
            {"partition": block, "key": seat, "value": sold if self.is_valid else free},
            {"partition": place, "key": key, "value": value},
            {"partition": place, "key": counter, "value": 7},
            {"partition": place, "key": key, "body": listed},
            {"partition": place, "key": patched, "body": patch},
            {"account": payer, "balance": -45, "currency": currency},
            {"account": payee, "balance": 45, "currency": currency},
        ][: None if self.is_valid else 1]
        self.reads = [
            (op("kv.get", place, key), {"value": value}),
            (op("doc.get", place, key), {"body": listed}),
            (op("timer.get", place, key), {"state": "pending"}),
            (op("ledger.balance", account=payee), {"balance": 45}),
            (op("kv.scan", block), {"key": seat, "value": sold}),
            (op("doc.scan", place, where={field: [seat]}), {"key": key, "body": listed}),
            (op("timer.scan", place), {"partition": place, "key": key}),
            (op("ledger.entries", account=payee), {"counterparty": payer, "memo": memo}),
        ]


def command(cluster, *words):
    return subprocess.check_output([BINARY, *words], env=cluster.env)


def lines(text):
    return list(map(json.loads, text.splitlines()))


def post(cluster, path, body, texts=None):
    text = json.dumps(body, ensure_ascii=texts is None or texts.random() < 0.5)
    return httpx.post(cluster.urls[0] + path, content=text, timeout=PATIENCE).json()


def send(cluster, ops, texts, way):
    """Returns whether it has committed. Otherwise it must have been refused for its name."""
    body = {"ops": ops, "timeout_ms": 30_000}
    if way == "grpc":
        options = {"input": json.dumps(body).encode(), "capture_output": True, "env": cluster.env}
        told = subprocess.run([BINARY, "send", "-"], **options)
        has_committed = told.returncode == 0
    else:
        if way == "batch":
            (told,) = post(cluster, "/v1/batch", {"transactions": [body]}, texts)["results"]
        else:
            told = post(cluster, "/v1/transactions", body, texts)
        has_committed = told.get("outcome") == "committed"
    assert has_committed or f"with `{RESERVED}`" in str(told), told
    return has_committed


def in_order(rows):
    fields = {"partition", "key", "value", "body", "account", "balance", "currency"}
    return sorted(
        json.dumps({it: row[it] for it in fields & {*row}}, sort_keys=True) for row in rows
    )


def exported(cluster):
    stores = ("seats", "orders", "payments")
    return in_order(row for it in stores for row in lines(command(cluster, "export", it)))


def http_feed(cluster, after):
    while True:
        url = f"{cluster.urls[0]}/v1/changes"
        page = httpx.get(url, params={"after": after}, timeout=PATIENCE).json()
        yield from page["transactions"]
        if (after := page["through"]) >= page["latest"]:
            return


def test_awkward_text_in_every_field_comes_back_through_every_interface(cluster, tmp_path):
    texts, archive = Texts(SEED), tmp_path / "archive"
    sales = [Sale(texts, number) for number in range(SALES)]
    valid = [it for it in sales if it.is_valid]
    assert SALES / 2 < len(valid) < SALES
    instant = re.search(rb"up to (\w+)", command(cluster, "backup", "--to", archive))[1].decode()

    stock, ends = [op for it in sales for op in it.stock], [op for it in valid for op in it.end]
    assert send(cluster, stock, texts, "alone")
    for sale in sales:
        way = texts.choice(["alone", "batch", "grpc"])
        assert send(cluster, sale.ops, texts, way) == sale.is_valid
    assert send(cluster, ends, texts, "grpc")
    commits = [stock, *(it.bound for it in valid), ends]
    rows = in_order(row for it in sales for row in it.rows)

    reads = [(read, it) for sale in valid for read, it in sale.reads if not has_reserved_name(read)]
    request = {"reads": [read for read, _ in reads], "timeout_ms": 30_000}
    (tmp_path / "reads.json").write_text(json.dumps(request))
    over_grpc = json.loads(command(cluster, "read", "--file", tmp_path / "reads.json", "--json"))
    for answer in post(cluster, "/v1/reads", request), over_grpc:
        for (read, expected), result in zip(reads, answer["results"], strict=True):
            (found,) = result.get("items", [result])
            assert {name: found[name] for name in expected} == expected, read
    assert [it["ops"] for it in http_feed(cluster, instant)] == commits
    assert [it["ops"] for it in lines(command(cluster, "changes", "--after", instant))] == commits
    assert exported(cluster) == rows

    command(cluster, "backup", "--to", archive)
    command(cluster, "backup", "--to", tmp_path / "afresh")
    for source in archive, tmp_path / "afresh":
        with dev(tmp_path / f"from-{source.name}", "--restore-from", source) as restored:
            assert exported(restored) == rows
    with dev(tmp_path / "early", "--restore-from", archive, "--at", instant) as early:
        undone = [it["ops"] for it in lines((tmp_path / "early/undone.jsonl").read_bytes())]
        assert len(undone) == len(commits)
        for ops, committed in zip(undone, commits, strict=True):
            # A timer that a later line ends is postponed.
            assert [it | {"after_ms": 0} for it in ops] == [
                it | {"after_ms": 0} for it in committed
            ]
            assert send(early, ops, texts, "alone")
        assert exported(early) == rows
