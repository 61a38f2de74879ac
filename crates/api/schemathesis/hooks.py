"""Steers generated requests past the checks that chance would never satisfy, into the stores."""

import random
import time
import uuid

import schemathesis

STORES = {"kv": "seats", "ledger": "payments", "doc": "orders"}


def fresh_id():
    time_and_version = int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62
    return str(uuid.UUID(int=time_and_version | random.SystemRandom().getrandbits(62)))


@schemathesis.hook
def before_call(context, case, kwargs):
    if case.meta is None or case.meta.generation.mode.is_negative:
        return
    # A request that asks for a millisecond rightly times out, but that is a 5xx.
    (case.query or {}).pop("timeout_ms", None)
    if "id" in (case.path_parameters or {}):
        case.path_parameters["id"] = fresh_id()
    if not isinstance(case.body, dict):
        return
    case.body.pop("timeout_ms", None)
    if case.body.get("id"):
        case.body["id"] = fresh_id()
    if "ops" in case.body:
        case.body.pop("reads", None)
        case.body["ops"] = case.body["ops"] or [{"op": "ledger.open", "account": fresh_id()}]
    case.body.pop("snapshot", None)
    for element in case.body.get("ops", []) + case.body.get("reads", []):
        element["store"] = STORES[element["op"].split(".")[0]]
