"""All-or-nothing updates across independent data stores.

A `Kv`, `Ledger` or `Documents` describes operations and reads. A `Client` or an `AsyncClient`
sends them. A commit returns `Committed`, or raises an `Error` if it changed nothing, or raises
`OutcomeUnknown` if it may have.
"""

from ._async import AsyncClient, AsyncTransaction
from ._calls import Results
from ._changes import Change, Changes
from ._ids import new_id
from ._json import Json, Number
from ._json import decode as loads
from ._json import encode as dumps
from ._outcomes import (
    Aborted,
    At,
    Committed,
    Error,
    OutcomeUnknown,
    Reason,
    Rejected,
    Unavailable,
    Unresolvable,
)
from ._stores import (
    ABSENT,
    PRESENT,
    Condition,
    Documents,
    Entry,
    Equals,
    Item,
    Kv,
    Ledger,
    Op,
    Page,
    Read,
    Timer,
    TimerItem,
    Version,
)
from ._sync import Client, Transaction
from ._tracing import traced

__all__ = [
    "ABSENT",
    "PRESENT",
    "Aborted",
    "AsyncClient",
    "AsyncTransaction",
    "At",
    "Change",
    "Changes",
    "Client",
    "Committed",
    "Condition",
    "Documents",
    "Entry",
    "Equals",
    "Error",
    "Item",
    "Json",
    "Kv",
    "Ledger",
    "Number",
    "Op",
    "OutcomeUnknown",
    "Page",
    "Read",
    "Reason",
    "Rejected",
    "Results",
    "Timer",
    "TimerItem",
    "Transaction",
    "Unavailable",
    "Unresolvable",
    "Version",
    "dumps",
    "loads",
    "new_id",
    "traced",
]
