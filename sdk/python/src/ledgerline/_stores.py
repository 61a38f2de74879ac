"""Descriptions of operations and reads. Nothing here talks to a cluster."""

import math
from collections.abc import Callable, Mapping
from copy import deepcopy
from dataclasses import dataclass, field
from datetime import datetime
from functools import lru_cache
from typing import Any, Generic, Literal, TypeAlias, TypeVar

from ._json import Json, decode, encode
from ._outcomes import Reason

T = TypeVar("T")

ABSENT: Literal["absent"] = "absent"
PRESENT: Literal["present"] = "present"


@dataclass(frozen=True)
class Equals:
    """The key exists and has this value."""

    value: Json


@dataclass(frozen=True)
class Version:
    """The key was last changed by the commit with this timestamp."""

    timestamp: str


Condition: TypeAlias = Literal["absent", "present"] | Equals | Version


@dataclass(frozen=True)
class Item(Generic[T]):
    """A key, its value or document, and the timestamp of the commit that last changed it."""

    key: str
    value: T
    version: str


@dataclass(frozen=True)
class Entry:
    """One line of an account's history. A debit's amount is negative.

    `time` is the second of its commit, and `app` the application that sent it.
    """

    transaction: str
    timestamp: str
    amount: int
    counterparty: str
    memo: str | None
    time: datetime | None = field(default=None, compare=False)
    app: str | None = field(default=None, compare=False)


@dataclass(frozen=True)
class Timer:
    """It has a `failure` if its transaction was refused. `op` is among its own operations."""

    due: datetime
    version: str
    failure: Reason | None
    op: int | None


@dataclass(frozen=True)
class TimerItem:
    """A timer, and where it is."""

    partition: str
    key: str
    timer: Timer


@dataclass(frozen=True)
class Page(Generic[T]):
    """Pass `next` as `after` to go on, or in reverse as `before`. Only the last page has none."""

    items: list[T]
    next: str | None


@dataclass(init=False, slots=True)
class Op:
    """One operation of a transaction, as the HTTP API takes it.

    It is written out at once, so the caller may go on changing a document that it has given.
    """

    text: str

    def __init__(self, json: Mapping[str, Json]) -> None:
        self.text = encode(json)

    @property
    def json(self) -> Mapping[str, Json]:
        return dict(decode(self.text.encode()))


@dataclass(frozen=True)
class Read(Generic[T]):
    """A question whose answer is a `T`."""

    json: Mapping[str, Json]
    decode: Callable[[Json], T]


class _Store:
    def __init__(self, name: str) -> None:
        self.name = name

    def rows(
        self, *, part: int = 0, parts: int = 1, after: str | None = None, limit: int | None = None
    ) -> Read[Page[dict[str, Json]]]:
        """A page of the whole store, in no order. Its `parts` can be read side by side."""
        json = self._json("store.scan", part=part, parts=parts, after=after, limit=limit)
        return Read(json, _page(dict))

    def _json(self, op: str, **fields: Json) -> dict[str, Json]:
        given = {name: value for name, value in fields.items() if value is not None}
        return {"op": op, "store": self.name, **given}

    def _scan(self, op: str, reverse: bool, **fields: Json) -> dict[str, Json]:
        return self._json(op, reverse=reverse or None, **fields)

    def _change(self, op: str, partition: str, key: str, if_: Condition | None, **rest: Json) -> Op:
        json = {"op": op, "store": self.name, "partition": partition, "key": key, **rest}
        if isinstance(if_, Equals):
            json["if"] = {"equals": if_.value}
        elif isinstance(if_, Version):
            json["if"] = {"version": if_.timestamp}
        elif if_ is not None:
            json["if"] = if_
        return Op(json)


@lru_cache
def _date(text: str) -> datetime:
    """`strptime` takes a lock, which a forked child may inherit locked."""
    whole, _, fraction = text.removesuffix("Z").partition(".")
    return datetime.fromisoformat(f"{whole}.{fraction:0<6.6}+00:00")


def _timer(it: Json) -> Timer:
    return Timer(_date(it["due"]), it["version"], it["reason"], it["op"])


def _entry(it: Json) -> Entry:
    fields = ("transaction", "timestamp", "amount", "counterparty", "memo", "app")
    return Entry(**{name: it[name] for name in fields}, time=it["time"] and _date(it["time"]))


def _item(key: str, field: str) -> Callable[[Json], Item[Any] | None]:
    return lambda it: None if it["version"] is None else Item(key, it[field], it["version"])


def _items(field: str) -> Callable[[Json], Page[Item[Any]]]:
    return _page(lambda it: Item(it["key"], it[field], it["version"]))


def _page(decode: Callable[[Json], T]) -> Callable[[Json], Page[T]]:
    return lambda page: Page([decode(item) for item in page["items"]], page["next"])


class Kv(_Store):
    """A key-value store: strings and bounded counters, ordered by key within a partition."""

    def put(self, partition: str, key: str, value: str, *, if_: Condition | None = None) -> Op:
        return self._change("kv.put", partition, key, if_, value=value)

    def delete(self, partition: str, key: str, *, if_: Condition | None = None) -> Op:
        return self._change("kv.delete", partition, key, if_)

    def check(self, partition: str, key: str, *, if_: Condition) -> Op:
        """Changes nothing: the operation is its condition."""
        return self._change("kv.check", partition, key, if_)

    def add(
        self,
        partition: str,
        key: str,
        delta: int,
        *,
        min: int | None = None,
        max: int | None = None,
        if_: Condition | None = None,
    ) -> Op:
        """Adds to a counter, within bounds on the result. A missing key counts as 0."""
        bounds = {name: it for name, it in [("min", min), ("max", max)] if it is not None}
        return self._change("kv.add", partition, key, if_, delta=delta, **bounds)

    def claim(
        self,
        partition: str,
        count: int,
        *,
        from_: str,
        value: str,
        list_in: tuple[int, str] | None = None,
        release_in: int | None = None,
    ) -> Op:
        """Puts `value` in the best `count` adjacent seats that hold `from_`, or aborts with
        `none_left`. It must be the first operation. `Committed.claimed` says which they were.

        `list_in` is the index of a document's put or patch, and a field that is to list the seats.
        `release_in` is the index of a `set_timer` that is to give them back.
        """
        listing = None if list_in is None else dict(zip(("op", "field"), list_in, strict=True))
        fields = {"count": count, "from": from_, "list_in": listing, "release_in": release_in}
        return Op(self._json("kv.claim", partition=partition, value=value, **fields))

    def get(self, partition: str, key: str) -> Read[Item[str | int] | None]:
        return Read(self._json("kv.get", partition=partition, key=key), _item(key, "value"))

    def scan(
        self,
        partition: str,
        *,
        after: str | None = None,
        before: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> Read[Page[Item[str | int]]]:
        json = self._scan(
            "kv.scan", reverse, partition=partition, after=after, before=before, limit=limit
        )
        return Read(json, _items("value"))

    def set_timer(self, partition: str, key: str, *ops: Op, seconds: float) -> Op:
        """Commits `ops` later, all or nothing, unless it is cancelled.

        `seconds` count from the transaction's arrival, or from its id's date if that is later.
        Fails if the key has a timer.
        """
        later, after_ms = [op.json for op in ops], math.ceil(round(1000 * seconds, 3))
        return self._change("timer.set", partition, key, None, after_ms=after_ms, ops=later)

    def cancel_timer(self, partition: str, key: str) -> Op:
        """Fails if the timer has fired, or there is none."""
        return self._change("timer.cancel", partition, key, None)

    def timer(self, partition: str, key: str) -> Read[Timer | None]:
        """None if it has fired, was cancelled, or was never set."""
        json = self._json("timer.get", partition=partition, key=key)
        return Read(json, lambda it: _timer(it) if it["state"] else None)

    def timers(
        self,
        partition: str | None = None,
        *,
        state: Literal["pending", "failed"] | None = None,
        after: str | None = None,
        limit: int | None = None,
    ) -> Read[Page[TimerItem]]:
        """A partition's timers in order of key, or else the whole store's in no order."""
        json = self._json("timer.scan", partition=partition, state=state, after=after, limit=limit)
        return Read(json, _page(lambda it: TimerItem(it["partition"], it["key"], _timer(it))))


class Ledger(_Store):
    """A ledger: accounts, and transfers that never change once made."""

    def open(
        self,
        account: str,
        *,
        overdraft: bool = False,
        currency: str | None = None,
        exist_ok: bool = False,
    ) -> Op:
        """Money enters from accounts that may overdraw, and moves only within one currency.

        Fails if the account exists, or with `exist_ok`, if it exists on other terms.
        """
        terms = {"overdraft": overdraft, "currency": currency, "exist_ok": exist_ok or None}
        return Op(self._json("ledger.open", account=account, **terms))

    def transfer(self, from_: str, to: str, amount: int, *, memo: str | None = None) -> Op:
        return Op(self._json("ledger.transfer", to=to, amount=amount, memo=memo) | {"from": from_})

    def balance(self, account: str, *, before: str | None = None) -> Read[int | None]:
        """None for an account that was never opened.

        With a timestamp of any age as `before`, it is the sum of the entries below that.
        """
        json = self._json("ledger.balance", account=account, before=before)
        return Read(json, lambda it: it["balance"])

    def entries(
        self,
        account: str,
        *,
        after: str | None = None,
        before: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> Read[Page[Entry]]:
        """The account's history, oldest first. `after` and `before` may be timestamps."""
        json = self._scan(
            "ledger.entries", reverse, account=account, after=after, before=before, limit=limit
        )
        return Read(json, _page(_entry))


class Documents(_Store):
    """A document store: JSON bodies, ordered by key within a partition."""

    def put(self, partition: str, key: str, body: Json, *, if_: Condition | None = None) -> Op:
        return self._change("doc.put", partition, key, if_, body=body)

    def patch(self, partition: str, key: str, patch: Json, *, if_: Condition | None = None) -> Op:
        """Applies an RFC 7396 merge patch. Patching a missing document creates it."""
        return self._change("doc.patch", partition, key, if_, body=patch)

    def delete(self, partition: str, key: str, *, if_: Condition | None = None) -> Op:
        return self._change("doc.delete", partition, key, if_)

    def check(self, partition: str, key: str, *, if_: Condition) -> Op:
        """Changes nothing: the operation is its condition."""
        return self._change("doc.check", partition, key, if_)

    def get(self, partition: str, key: str) -> Read[Item[Json] | None]:
        return Read(self._json("doc.get", partition=partition, key=key), _item(key, "body"))

    def scan(
        self,
        partition: str,
        *,
        where: Mapping[str, Json] | None = None,
        after: str | None = None,
        before: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> Read[Page[Item[Json]]]:
        """A document matches `where` if each of those top-level fields is equal in it."""
        json = self._scan(
            "doc.scan",
            reverse,
            partition=partition,
            where=where,
            after=after,
            before=before,
            limit=limit,
        )
        return Read(deepcopy(json), _items("body"))
