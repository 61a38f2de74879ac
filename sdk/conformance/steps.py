"""Operations and reads, as the drivers take them."""

from typing import Any

Step = dict[str, Any]

LEAST, MOST = -(2**63), 2**63 - 1


def on_key(
    op: str, partition: str, key: str, if_: str = "", operand: object = "", **rest: str
) -> Step:
    condition = {"if": if_, "operand": str(operand)} if if_ else {}
    return {"op": op, "partition": partition, "key": key} | condition | rest


def add(partition: str, key: str, delta: int, least: int = LEAST, most: int = MOST) -> Step:
    return on_key("kv.add", partition, key, delta=str(delta), min=str(least), max=str(most))


def open_account(account: str, overdraft: bool = False) -> Step:
    return {"op": "ledger.open", "account": account, "overdraft": overdraft}


def transfer(from_: str, to: str, amount: int, memo: str = "a memo") -> Step:
    return {"op": "ledger.transfer", "from": from_, "to": to, "amount": str(amount), "memo": memo}


def balance(account: str) -> Step:
    return {"op": "ledger.balance", "account": account}


def set_timer(partition: str, key: str, after_ms: int, *ops: Step) -> Step:
    return on_key("timer.set", partition, key) | {"after_ms": after_ms, "ops": ops}


def claim(partition: str, count: int, from_: str, value: str, **options: int | str) -> Step:
    """The options are `list_in` with `field`, and `release_in`."""
    seats = {"partition": partition, "count": count, "from": from_, "value": value}
    return {"op": "kv.claim"} | seats | options
