"""Requests that must be turned away. Each tries to write the canary, which must stay empty."""

import asyncio
import json

from client import new_id
from workload import CANARY, doc, kv, ledger, transfer

COMMIT, READ = "/v1/transactions", "/v1/reads"
WRITE = kv("put", CANARY, "bad", value="x")


def bad_requests():
    """Yields the name, path, body and documented statuses of each."""
    nested = json.loads("[" * 40 + "]" * 40)
    bad_ops = {
        "zero amount": (transfer("bank", "event-0", 0), [400]),
        "negative amount": (transfer("bank", "event-0", -5), [400]),
        "fractional amount": (transfer("bank", "event-0", 1.5), [400]),
        "amount over 64 bits": (transfer("bank", "event-0", 2**63), [400]),
        "transfer to oneself": (transfer("bank", "bank", 1), [400]),
        "long memo": (transfer("bank", "event-0", 1, "m" * 1025), [413]),
        "unknown operation": (kv("burn", CANARY, "k"), [400]),
        "unknown field": (WRITE | {"colour": "red"}, [400]),
        "missing field": (kv("put", CANARY, "k"), [400]),
        "wrong type": (WRITE | {"value": 7}, [400]),
        "unknown store": (WRITE | {"store": "hats"}, [400]),
        "store of another type": (WRITE | {"store": "payments"}, [400]),
        "unknown condition": (WRITE | {"if": "maybe"}, [400]),
        "empty key": (WRITE | {"key": ""}, [400]),
        "long key": (WRITE | {"key": "k" * 513}, [413]),
        "long value": (WRITE | {"value": "v" * (256 * 1024 + 1)}, [413]),
        "deep document": (doc("put", CANARY, "k", body=nested), [400, 413]),
    }
    for name, (op, expected) in bad_ops.items():
        yield name, COMMIT, {"id": new_id(), "ops": [WRITE, op]}, expected
    good = json.dumps({"ops": [WRITE]})
    yield "cut-off JSON", COMMIT, good[:-1], [400]
    yield "trailing text", COMMIT, good + "x", [400]
    yield "repeated field", COMMIT, good[:-1] + "," + good[1:], [400]
    yield "too many operations", COMMIT, {"ops": [WRITE] * 4097}, [400, 413]
    yield "zero timeout", COMMIT, {"timeout_ms": 0, "ops": [WRITE]}, [400]
    yield "long timeout", COMMIT, {"timeout_ms": 60_001, "ops": [WRITE]}, [400]
    version_4 = "3f2b8c1e-5d4a-4e6f-9a7b-0c1d2e3f4a5b"
    yield "id that is no UUIDv7", COMMIT, {"id": version_4, "ops": [WRITE]}, [400]
    yield "expired id", COMMIT, {"id": new_id(25 * 3600), "ops": [WRITE]}, [410]
    yield "id from the future", COMMIT, {"id": new_id(-4 * 3600), "ops": [WRITE]}, [400]
    scan = kv("scan", CANARY)
    yield "made-up snapshot", READ, {"snapshot": "7fffffffffffffff", "reads": [scan]}, [400]
    yield "too many reads", READ, {"reads": [scan] * 1001}, [400, 413]
    yield "long page", READ, {"reads": [scan | {"limit": 10_001}]}, [400, 413]


async def probe(workload, name, path, body, expected, token=None):
    """Tries until it gets an answer other than "ask again"."""
    while not workload.stopping:
        url, notes = workload.somewhere_unharmed(), {"name": name, "expected": expected}
        call = await workload.client.call("probe", url, "POST", path, body, 1000, token, **notes)
        await asyncio.sleep(0.2)
        if call["status"] not in (0, 503, 504):
            return


async def send_bad_input(workload):
    while not workload.stopping:
        for bad_request in bad_requests():
            await probe(workload, *bad_request)


async def create_token(cluster, permissions):
    body = {"app": "independent", "permissions": permissions}
    url = cluster.coordinators[0].url
    return (await cluster.client.http(url, "POST", "/v1/tokens", body, wait_s=10))[1]


async def forbidden_requests(cluster):
    """Makes tokens and revokes one. Returns requests that no later fault may let through."""
    reader, writer, revoked = await asyncio.gather(
        create_token(cluster, ["read:seats"]),
        create_token(cluster, ["write:seats", "write:payments"]),
        create_token(cluster, ["write:seats"]),
    )
    path = f"/v1/tokens/{revoked['id']}"
    await cluster.client.http(cluster.coordinators[0].url, "DELETE", path, wait_s=10)
    reader, writer, revoked = reader["token"], writer["token"], revoked["token"]
    write, other_store = {"ops": [WRITE]}, doc("put", CANARY, "k", body=1)
    overdraft = ledger("open", "nobody", overdraft=True)
    return [
        ("no token", COMMIT, write, [401], ""),
        ("no token, reading", READ, {"reads": [kv("scan", CANARY)]}, [401], ""),
        ("made-up token", COMMIT, write, [401], "made-up"),
        ("revoked token", COMMIT, write, [401], revoked),
        ("reader writes", COMMIT, write, [403], reader),
        ("reader of another store", READ, {"reads": [doc("scan", CANARY)]}, [403], reader),
        ("writer of another store", COMMIT, {"ops": [WRITE, other_store]}, [403], writer),
        ("condition without read", COMMIT, {"ops": [WRITE | {"if": "absent"}]}, [403], writer),
        ("overdraft without leave", COMMIT, {"ops": [WRITE, overdraft]}, [403], writer),
        ("token without admin", "/v1/tokens", {"app": "x", "permissions": []}, [403], writer),
    ]


async def send_forbidden(workload, requests):
    while requests and not workload.stopping:
        for request in requests:
            await probe(workload, *request)
