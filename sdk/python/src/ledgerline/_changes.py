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
