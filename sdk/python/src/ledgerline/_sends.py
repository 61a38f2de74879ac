"""What a call asks the connections to do, and what it gets back."""

import asyncio
import concurrent.futures
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

import httpx

from ._json import Json, decode

COMMIT_PATH = "/v1/transactions"
READS_PATH = "/v1/reads"


@dataclass(slots=True)
class Answer:
    status: int
    body: Json
    headers: Mapping[str, str]


@dataclass(slots=True)
class Silence:
    """No answer, or only something that says nothing about the request's fate."""

    why: str
    may_have_arrived: bool = True
    timed_out: bool = False
    # Its batch was refused as a whole, perhaps because of another member.
    must_go_alone: bool = False

    @staticmethod
    def after(failure: Exception) -> "Silence":
        is_unsent = isinstance(failure, httpx.ConnectError | httpx.ConnectTimeout)
        why = f"{type(failure).__name__} {failure}".strip()
        return Silence(why, not is_unsent, isinstance(failure, httpx.TimeoutException))


Reply: TypeAlias = Answer | Silence
Kind: TypeAlias = Literal["shared", "first", "again", "patient"]
Pending: TypeAlias = "concurrent.futures.Future[Reply] | asyncio.Future[Reply]"


@dataclass(slots=True)
class Send:
    method: str
    coordinator: str
    path: str
    content: bytes | None
    timeout: float
    # Whether a status and a body can be Ledgerline's answer to this very request.
    accepts: Callable[[int, Json], bool]
    kind: Kind
    # Those in the content, if it is shared.
    reads: Sequence[str] = ()
    goes_alone: bool = False

    def is_batched(self) -> bool:
        return (self.path == COMMIT_PATH and not self.goes_alone) or self.kind == "shared"

    def request(
        self, connection: httpx.Client | httpx.AsyncClient, timeout: float
    ) -> httpx.Request:
        return connection.build_request(
            self.method, self.coordinator + self.path, content=self.content, timeout=timeout
        )

    def reply_in(self, response: httpx.Response) -> Reply:
        return self.reply(response.status_code, json_or_none(response.content), response.headers)

    def reply(self, status: int, body: Json, headers: Mapping[str, str]) -> Reply:
        if self.accepts(status, body):
            return Answer(status, body, headers)
        return Silence(f"HTTP {status}, which was no answer to this request")


@dataclass(frozen=True)
class Start:
    """Begins a send, and gives its `Pending` reply at once."""

    send: Send


@dataclass(frozen=True)
class Wait:
    pending: Any
    at_most: float


# A `Send` gives its `Reply`. A number is so many seconds of sleep.
Step: TypeAlias = Send | Start | Wait | float


def leaves_connection_fit(reply: Reply | None) -> bool:
    """After a timeout at the coordinator, a balancer may give a new connection a better one."""
    return isinstance(reply, Answer) and reply.status != httpx.codes.GATEWAY_TIMEOUT


def json_or_none(text: bytes) -> Json:
    try:
        return decode(text)
    except ValueError:
        return None
