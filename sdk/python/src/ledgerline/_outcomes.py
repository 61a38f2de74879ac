"""How a call ends."""

from dataclasses import dataclass
from typing import Literal

Reason = Literal[
    "condition_failed",
    "insufficient_funds",
    "out_of_bounds",
    "unknown_account",
    "wrong_type",
    "wrong_currency",
    "none_left",
    "conflict",
    "busy",
    "unavailable",
    "cancelled",
    "too_large",
    "disk_full",
]


@dataclass(frozen=True)
class Committed:
    """Final. Timestamps sort, as text, in commit order.

    `claimed` has the keys that its claim took, ascending, and is empty if it had no claim.
    """

    id: str
    timestamp: str
    claimed: tuple[str, ...] = ()


@dataclass(frozen=True, slots=True)
class At:
    """The place that an abort is blamed on. A ledger's account is its `partition`.

    What is not known, or not for this caller to see, is None.
    """

    store: str
    shard: str | None = None
    partition: str | None = None
    key: str | None = None


class Error(Exception):
    """The call changed nothing."""


class Aborted(Error):
    """Final. `op` is the index of the operation to blame, if one is, and `at` the place.

    `id` is None for an interactive transaction that was stopped before anything was sent.
    """

    def __init__(
        self, id: str | None, reason: Reason, op: int | None, at: At | None = None
    ) -> None:
        super().__init__(id, reason, op)
        self.id, self.reason, self.op, self.at = id, reason, op, at

    @property
    def transient(self) -> bool:
        """Whether a new try is worth it. The other reasons are true of the data, or of its size."""
        return self.reason in ("conflict", "busy", "unavailable", "cancelled", "disk_full")

    def __str__(self) -> str:
        return self.reason if self.op is None else f"{self.reason}, in ops[{self.op}]"


class Rejected(Error):
    """Asking again would not help. `field` is the path of the field at fault, if one is."""

    def __init__(self, status: int, detail: str, field: str | None) -> None:
        super().__init__(status, detail, field)
        self.status, self.detail, self.field = status, detail, field

    def __str__(self) -> str:
        return self.detail


class Unavailable(Error):
    """A read had no answer in time, or a transaction could not be sent at all."""


class OutcomeUnknown(Exception):
    """The transaction may have committed, or may yet. `resolve(id)` settles it, unless this is
    an `Unresolvable`.

    This is not an `Error`, so that no handler of failures can take it for one.
    """

    # The cluster has answered, and said that the id has no outcome yet.
    _is_undecided = False

    def __init__(self, id: str, detail: str) -> None:
        super().__init__(id, detail)
        self.id, self.detail = id, detail

    def __str__(self) -> str:
        return f"transaction {self.id} may have committed, so resolve it: {self.detail}"


class Unresolvable(OutcomeUnknown):
    """The cluster refuses to say what became of the transaction, so asking again would not help.

    With `status` 410 the id has expired, and only the data can tell. With any other, put right the
    token or the id first.
    """

    def __init__(self, id: str, detail: str, status: int) -> None:
        super().__init__(id, detail)
        self.args, self.status = (id, detail, status), status

    def __str__(self) -> str:
        return f"transaction {self.id} may have committed, and cannot be resolved: {self.detail}"
