"""Pages of the change feed."""

from dataclasses import dataclass

from ._json import Json


@dataclass(frozen=True, slots=True)
class Change:
    """A committed transaction. Each of `ops` is as the HTTP API takes it."""

    id: str
    timestamp: str
    ops: list[dict[str, Json]]


@dataclass(frozen=True, slots=True)
class Changes:
    """Transactions in commit order. Nothing else commits at or below `through`, the next cursor."""

    transactions: list[Change]
    through: str


def change_from(json: dict[str, Json]) -> Change:
    _read_digits(json["ops"])
    return Change(json["id"], json["timestamp"], json["ops"])


def _read_digits(ops: list[dict[str, Json]]) -> None:
    """The feed spells an integer as a string if JavaScript would round it."""
    for op in ops:
        for name in op.keys() & {"amount", "delta", "min", "max"}:
            op[name] = int(op[name])
        if isinstance(op.get("if"), dict) and "equals_counter" in op["if"]:
            op["if"] = {"equals": int(op["if"]["equals_counter"])}
        if "ops" in op:
            _read_digits(op["ops"])
