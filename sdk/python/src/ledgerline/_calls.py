"""What each call does, without any I/O, so that both clients follow the same rules.

A call is a generator. It yields each `Step` that it wants taken, and is given what came of that.
"""

import math
import random
import time
from collections.abc import Generator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import datetime, timezone
from typing import Any, Generic, TypeAlias, TypeVar, cast
from urllib.parse import quote, urlencode

from . import _tracing
from ._batches import MOST_READS_EACH
from ._changes import Changes, change_from
from ._clock import CLOCK_HEADER, DATE_HEADER, Clock
from ._coordinators import COORDINATORS_PATH, LAYOUT_HEADER, Coordinators, ask_for_coordinators
from ._ids import DECIDING_HEADER, date_ms_of, is_same_id, new_id_among
from ._json import Json, encode
from ._lookout import Lookout
from ._outcomes import Aborted, At, Committed, OutcomeUnknown, Rejected, Unavailable, Unresolvable
from ._sends import COMMIT_PATH, READS_PATH, Answer, Kind, Pending, Send, Silence, Start, Step, Wait
from ._stores import Op, Page, Read
from ._warnings import Warnings

T = TypeVar("T")

TIMESTAMPS_PATH = "/v1/timestamps"
# How long one coordinator has before the next is asked.
PATIENCE = 1.0
# However short the timeout, one coordinator's silence does not end the feed.
FEED_TIMEOUT = 2.5 * PATIENCE
# In bytes a second. A large commit has the time that it would take at this rate, too.
SLOW_UPLOAD = 400_000
# A coordinator is left after this many answers on end that took twice as long as the quickest, and
# this much more. The margin is the one at which the cluster itself moves a leader.
SLOW_ANSWERS = 5
SLOW_MARGIN = 0.04
# It is also left once calls that were given up have waited so long in all, since its last answer.
LONGEST_SILENCE = 0.3
# A read shares a request once so many others are under way, unless it wants larger pages.
CROWD, SHARED_PAGE = 2, 100
# It is sent again alone if that takes this much more than two of the quickest answers.
SHARED_WAIT = 0.1
# A given address has this much more than four of the quickest answers to name its cluster.
GIVEN_WAIT = 0.2
# The longest that a new id waits for the cluster's date.
DATE_PATIENCE = 2.0
LONGEST_SERVER_TIMEOUT = 60.0
# The cluster gets this share of the time that is left, so that its last word can still arrive.
SERVER_SHARE = 0.9
CHANGES_PATH = "/v1/changes?"
PINS_PATH = "/v1/pins/"
INVALID = 400
# Every coordinator has every path, so this comes from something else, such as a store node.
NO_SUCH_PATH = 404
ABORTED = 409
EXPIRED = 410
ID_REUSED = 422
TURNED_AWAY = 429
# The request's body came too slowly, or it was turned away. It was not acted on.
NOT_TAKEN = (408, TURNED_AWAY)


Call: TypeAlias = Generator[Step, Any, T]


class Results(list[Any]):
    """One answer for each read, in order, all as of `snapshot`.

    `stale` says that a snapshot was named, and that a read would already answer differently.
    """

    snapshot: str
    stale: bool


def back_off(tries: int) -> float:
    return random.uniform(0, 0.005 * 2 ** min(tries, 6))


class Retries:
    """Paces new tries, each under a new id. Only an abort, which is final, allows one."""

    def __init__(self, timeout: float, id: str | None = None) -> None:
        self._deadline, self._tries, self._id = time.monotonic() + timeout, 0, id
        # What the next try sends, so that an explanation leads to the last.
        self.link: dict[str, Json] = {}

    def pause_after(self, abort: Aborted) -> float:
        self._tries += 1
        pause = back_off(self._tries)
        # The caller saved one id to ask about, so no try may go under another.
        is_spent = self._id is not None and abort.id == self._id
        if is_spent or not abort.transient or time.monotonic() + pause > self._deadline:
            raise abort
        # A cluster that says where takes the link too.
        if abort.id is not None and (abort.at or self.link):
            self.link = {"retry_of": abort.id}
        return pause


class Favourite:
    """The coordinator that is asked first: the last to answer, unless it keeps answering slowly.

    Any coordinator takes any request, so a needless move costs no more than a connection.
    That holds only for the first `proven` of them, so a slow one is left for no other.
    """

    def __init__(self, count: int) -> None:
        self.index, self.count, self.proven = random.randrange(count), count, count
        self.quickest, self._slow_answers = math.inf, 0
        self._last_answer, self._silence = -math.inf, 0.0
        # The last call to end had no answer.
        self.is_in_doubt = False

    def note_answer(self, index: int, seconds: float) -> None:
        self._last_answer, self._silence, self.is_in_doubt = time.monotonic(), 0.0, False
        self.quickest = min(self.quickest, seconds)
        is_slow = index == self.index and seconds > 2 * self.quickest + SLOW_MARGIN
        self.index, self._slow_answers = index, self._slow_answers + 1 if is_slow else 0
        if self._slow_answers == SLOW_ANSWERS:
            self._leave(index, self.proven or self.count)

    def note_silence(self, index: int, since: float) -> None:
        self.is_in_doubt = True
        if index == self.index:
            self._silence += time.monotonic() - max(since, self._last_answer)
            if self._silence >= LONGEST_SILENCE:
                self._leave(index, self.count)

    def _leave(self, index: int, among: int) -> None:
        self.index, self._slow_answers, self._silence = (index + 1) % among, 0, 0.0


@dataclass(slots=True)
class Exchange:
    """One request, sent to one coordinator after another until there is an answer.

    The answer must be about `id`, or if that is None have so many `results`.
    """

    method: str
    path: str
    request: str | None
    id: str | None
    results: int
    deadline: float
    status: int | None = None
    body: Json = None
    # A send that had no answer may have arrived all the same.
    unanswered: bool = False
    has_begun: bool = False
    # No send was taken, and the id has turned out to be dated ahead of the cluster.
    is_misdated: bool = False
    goes_alone: bool = False
    failure: str = "no answer came before the timeout"

    def send_to(self, coordinator: str, wait: float, kind: Kind) -> Send:
        path, left = self.path, max(self.deadline - time.monotonic(), 0.001)
        timeout_ms = max(1, int(1000 * min(left * SERVER_SHARE, LONGEST_SERVER_TIMEOUT)))
        if self.request is None:
            path, content = path if "?" in path else f"{path}?timeout_ms={timeout_ms}", None
        else:
            content = f'{self.request[:-1]},"timeout_ms":{timeout_ms}}}'.encode()
        self.has_begun = True
        send = Send(self.method, coordinator, path, content, min(wait, left), self.accepts, kind)
        send.goes_alone = self.goes_alone
        return send

    def accepts(self, status: int, body: Json) -> bool:
        """False for what a proxy may have written, and for the answer to any other request."""
        if not isinstance(body, dict):
            return False
        # In a batch, a commit whose id cannot be read is rejected under none.
        if "outcome" in body and (body["outcome"], body.get("id")) != ("rejected", None):
            return self.id is not None and is_same_id(body.get("id"), self.id)
        if status == 200 and self.path.startswith(PINS_PATH):
            return body.keys() <= {"snapshot"}
        if "results" in body:
            return self.id is None and len(body["results"]) == self.results
        if "addresses" in body:
            return self.path.startswith(COORDINATORS_PATH)
        if "through" in body:
            return self.path.startswith(CHANGES_PATH)
        if "timestamp" in body:
            return self.path.startswith(TIMESTAMPS_PATH)
        return "detail" in body and status >= 400 and status != ABORTED

    def rejection(self) -> Rejected | None:
        if self.status is None or self.status in (200, ABORTED):
            return None
        return Rejected(self.status, self.body["detail"], self.body.get("field"))

    def outcome(self, id: str) -> Committed:
        if self.status is None:
            raise OutcomeUnknown(id, self.failure)
        match self.body.get("outcome"):
            case "committed":
                return Committed(id, self.body["timestamp"], tuple(self.body.get("claimed", ())))
            case "aborted":
                at = self.body.get("at")
                at = at and At(at["store"], at.get("shard"), at.get("partition"), at.get("key"))
                raise Aborted(id, self.body["reason"], self.body.get("op"), at)
            case _:
                unknown = OutcomeUnknown(id, self.body["detail"])
                unknown._is_undecided = self.status == 200
                raise unknown


class Cluster:
    """Where the coordinators are, and the calls that can be made of them."""

    def __init__(self, coordinators: Coordinators, timeout: float) -> None:
        self.coordinators, self._first_name = coordinators, ""
        self._favourite = Favourite(len(self.coordinators.urls))
        self._lookout = Lookout(self.coordinators)
        self._deciding = ""
        self._clock, self._is_date_hopeless = Clock(), False
        # The dates of ids that were drawn before the clock was checked, and can be drawn again.
        self._unchecked: dict[str, int] = {}
        self._readers: set[object] = set()
        self._warnings = Warnings()
        self.timeout = timeout

    def new_id(self) -> str:
        return new_id_among(self._deciding, self._clock)

    def first_name(self) -> Call[str]:
        """Of the cluster that this was first asked about. Raises if that refuses the client."""
        deadline = time.monotonic() + self.timeout
        while not self._first_name:
            yield from self.read([], None)
            self._first_name = self.coordinators.cluster
            if not self._first_name:
                if time.monotonic() > deadline:
                    raise Unavailable("no coordinator has named its cluster")
                yield back_off(2)
        return self._first_name

    def bound_to(self, cluster: str, app: str) -> "Cluster":
        bound = Cluster(self.coordinators.bound_to(cluster, app), self.timeout)
        bound._clock = Clock(takes_any_lead=True)
        return bound

    def learn_from(self, parent: "Cluster") -> None:
        self.coordinators.learn_from(parent.coordinators)
        self._count_coordinators()

    def retention_s(self) -> Call[int | None]:
        """For how long outcomes are kept. A coordinator of 0.4 does not say."""
        exchange = yield from self._exchange("GET", f"{COORDINATORS_PATH}?", None, None)
        if exchange.status != 200:
            raise exchange.rejection() or Unavailable(exchange.failure)
        return cast(int | None, exchange.body.get("outcomes_s"))

    def awaits_date(self) -> bool:
        return not (self._clock.is_checked() or self._is_date_hopeless)

    def new_id_to_save(self) -> Call[str]:
        """It cannot be drawn again. If nobody tells the date, it goes by this machine's clock."""
        deadline = time.monotonic() + min(DATE_PATIENCE, self.timeout)
        question = Exchange("POST", READS_PATH, '{"reads":[]}', None, 0, deadline)
        urls, first = self.coordinators.order(), self._favourite.index
        for url in urls[first:] + urls[:first]:
            if not self.awaits_date() or (left := deadline - (sent := time.monotonic())) <= 0:
                break
            reply = yield question.send_to(url, min(left, PATIENCE), "again")
            if isinstance(reply, Answer) and (reply.status == 200 or DATE_HEADER in reply.headers):
                self._clock.hear(reply.headers, sent)
                self._favourite.index = urls.index(url)
        self._is_date_hopeless = not self._clock.is_checked()
        return self.new_id()

    def http_options(self, url: str) -> dict[str, Any]:
        """A first commit needs no question beforehand, since it is turned away if it is ahead."""
        options = self.coordinators.http_options(url)
        dates = list(self._unchecked.values())
        if not self._clock.is_checked():
            dates.append(self._clock.date_ms())
        if not dates:
            return options
        return options | {"headers": options["headers"] | {CLOCK_HEADER: f"{max(dates)}"}}

    def commit(self, ops: Sequence[Op], id: str | None) -> Call[Committed]:
        if id is not None:
            return (yield from self.commit_once(ops, {}, id))
        retries = Retries(self.timeout)
        while True:
            try:
                return (yield from self.commit_once(ops, retries.link))
            except Aborted as abort:
                pause = retries.pause_after(abort)
            yield pause

    def commit_once(
        self, ops: Sequence[Op], basis: dict[str, Json], given_id: str | None = None
    ) -> Call[Committed]:
        is_unchecked = given_id is None and not self._clock.is_checked()
        id = self.new_id() if given_id is None else given_id
        texts = ",".join([op.text for op in ops])
        body = f'{{"ops":[{texts}],' + encode({"id": id, **basis})[1:]
        if is_unchecked:
            # Another call may have the clock checked before this one is sent.
            self._unchecked[id] = date_ms_of(id)
        try:
            exchange = yield from self._send_commit(body, id, may_redraw=given_id is None)
        finally:
            self._unchecked.pop(id, None)
        if exchange.is_misdated:
            return (yield from self.commit_once(ops, basis))
        rejection = exchange.rejection()
        if rejection:
            # A rejection speaks only of the send that it answers. An earlier one, ours or the
            # caller's, may have committed before the id or the snapshot expired. But if other
            # content has the id, none of them can.
            earlier = exchange.unanswered or (given_id is not None and rejection.status == EXPIRED)
            if not earlier or rejection.status == ID_REUSED:
                raise rejection
            if rejection.status == EXPIRED and rejection.field == "id":
                raise Unresolvable(id, rejection.detail, rejection.status)
        if exchange.status is None and not exchange.unanswered and given_id is None:
            raise Unavailable(exchange.failure)
        return exchange.outcome(id)

    def _send_commit(self, body: str, id: str, may_redraw: bool) -> Call[Exchange]:
        parent = _tracing.current.get()
        traced = f'{body[:-1]},"traceparent":"{parent}"}}' if parent else body
        first = yield from self._exchange("POST", COMMIT_PATH, traced, id, may_redraw=may_redraw)
        if not parent or first.status != INVALID:
            return first
        # A coordinator of 0.3 knows no traces, and took nothing of that send.
        spent = self.timeout - (first.deadline - time.monotonic())
        may_redraw &= not first.unanswered
        second = yield from self._exchange("POST", COMMIT_PATH, body, id, 0, spent, may_redraw)
        second.unanswered |= first.unanswered
        return second

    def lookup(self, id: str) -> Call[Committed]:
        return self._ask_about(id, "GET", "")

    def resolve(self, id: str) -> Call[Committed]:
        return self._ask_about(id, "POST", "/resolve")

    def was_committed_earlier(self, id: str, failure: Exception | None) -> Call[bool]:
        """Settles the id of a `transact` that failed, or had nothing to write.

        An earlier call with this id may have committed, and be the very reason why this one's
        body found its seat taken. Or it may still be on its way. Either way only the id can say.
        """
        if isinstance(failure, Aborted | OutcomeUnknown) and failure.id == id:
            return False
        try:
            yield from self.resolve(id)
        except Aborted:
            if isinstance(failure, Rejected) and failure.status == ID_REUSED:
                raise
            return False
        return True

    def _ask_about(self, id: str, method: str, verb: str) -> Call[Committed]:
        # Even a rejection leaves the outcome unknown: an `Error` would be taken for an abort.
        path = f"/v1/transactions/{quote(id, safe='')}{verb}"
        exchange = yield from self._exchange(method, path, None, id)
        if rejection := exchange.rejection():
            raise Unresolvable(id, rejection.detail, rejection.status)
        return exchange.outcome(id)

    def read_with_others(self, reads: Sequence[Read[Any]], snapshot: str | None) -> Call[Results]:
        """As `read`, but other calls may get the same snapshot, so it is not for transactions."""
        wait, began = SHARED_WAIT + 2 * self._favourite.quickest, time.monotonic()
        is_small = 0 < len(reads) <= MOST_READS_EACH and all(
            (read.json.get("limit") or 0) in range(SHARED_PAGE + 1) for read in reads
        )
        has_time = wait < min(PATIENCE, self.timeout / 4)
        self._readers.add(reader := object())
        try:
            if snapshot is None and is_small and has_time and len(self._readers) > CROWD:
                if (exchange := (yield from self._share(reads, wait))).status == 200:
                    return (yield from self._results(reads, exchange))
            return (yield from self.read(reads, snapshot, time.monotonic() - began))
        finally:
            self._readers.discard(reader)

    def _share(self, reads: Sequence[Read[Any]], wait: float) -> Call[Exchange]:
        """Only a success counts: a rejection or a delay may be due to another call's reads."""
        urls = self.coordinators.order()
        url = urls[self._favourite.index % len(urls)]
        yield from self._look_before(url, self.timeout)
        texts, sent = [encode(it.json) for it in reads], time.monotonic()
        body = f'{{"reads":[{",".join(texts)}]}}'
        exchange = Exchange("POST", READS_PATH, body, None, len(reads), sent + wait)
        send = exchange.send_to(url, wait, "shared")
        send.reads = texts
        if isinstance(reply := (yield send), Answer) and reply.status == 200:
            exchange.status, exchange.body = 200, reply.body
            self._deciding = reply.headers.get(DECIDING_HEADER, "")
            self._note_answer(send.coordinator, reply, sent)
            yield from self._follow_layout(send.coordinator, reply, sent + self.timeout)
        return exchange

    def read(
        self, reads: Sequence[Read[Any]], snapshot: str | None, spent: float = 0
    ) -> Call[Results]:
        body = encode({"snapshot": snapshot, "reads": [read.json for read in reads]})
        exchange = yield from self._exchange("POST", READS_PATH, body, None, len(reads), spent)
        return (yield from self._results(reads, exchange))

    def _results(self, reads: Sequence[Read[Any]], exchange: Exchange) -> Call[Results]:
        """Resumes past balances until each has its answer. Every request has the whole timeout."""
        answers = self._answers(exchange)
        while open_ := [index for index, it in enumerate(answers) if "resume" in it]:
            body = encode({"reads": [{**reads[it].json, **answers[it]} for it in open_]})
            later = yield from self._exchange("POST", READS_PATH, body, None, len(open_))
            for index, answer in zip(open_, self._answers(later), strict=True):
                answers[index] = answer
        results = Results(read.decode(it) for read, it in zip(reads, answers, strict=True))
        results.snapshot, results.stale = exchange.body["snapshot"], exchange.body["stale"]
        return results

    def _answers(self, exchange: Exchange) -> list[Json]:
        if exchange.status != 200:
            raise exchange.rejection() or Unavailable(exchange.failure)
        self._warnings.log(exchange.body.get("warnings", ()))
        return list(exchange.body["results"])

    def pin(self, name: str, order: Json) -> Call[str]:
        """Without an order, it releases the pin."""
        path, began = PINS_PATH + quote(name, safe="").replace(".", "%2E"), time.monotonic()
        # A copy that is held up must not undo a later call.
        now = (yield from self.read([], None)).snapshot
        spent = time.monotonic() - began
        if order:
            body = encode({**order, "began": now})
            exchange = yield from self._exchange("PUT", path, body, None, spent=spent)
        else:
            path += f"?snapshot={now}&began={now}"
            exchange = yield from self._exchange("DELETE", path, None, None, spent=spent)
        if exchange.status != 200:
            raise exchange.rejection() or Unavailable(exchange.failure)
        return str(exchange.body.get("snapshot"))

    def changes(
        self, after: str | None, stores: Sequence[str], prefix: str | None
    ) -> Call[Changes]:
        query = {"wait_ms": str(int(min(PATIENCE, self.timeout) * 500))}
        query |= {"stores": ",".join(stores)} if stores else {}
        query |= {} if after is None else {"after": after}
        query |= {} if prefix is None else {"partition_prefix": prefix}
        cluster = self.coordinators.cluster
        path, extra = CHANGES_PATH + urlencode(query), max(0, FEED_TIMEOUT - self.timeout)
        exchange = yield from self._exchange("GET", path, None, None, spent=-extra)
        if cluster not in ("", self.coordinators.cluster):
            # The page may be from the cluster that this client has just left.
            return (yield from self.changes(after, stores, prefix))
        if exchange.status != 200:
            raise exchange.rejection() or Unavailable(exchange.failure)
        page = exchange.body
        heard = [change_from(it) for it in page["transactions"]]
        return Changes(heard, page["through"])

    def timestamp_at(self, date: datetime) -> Call[str]:
        path = f"{TIMESTAMPS_PATH}?at={quote(date.astimezone(timezone.utc).isoformat())}"
        exchange = yield from self._exchange("GET", path, None, None)
        if exchange.status != 200:
            raise exchange.rejection() or Unavailable(exchange.failure)
        return str(exchange.body["timestamp"])

    def _exchange(
        self,
        method: str,
        path: str,
        body: str | None,
        id: str | None,
        results: int = 0,
        spent: float = 0,
        may_redraw: bool = False,
    ) -> Call[Exchange]:
        """Silence may mean a frozen coordinator, which must be passed quickly, or a slow answer,
        which must be waited for. So after one, a *patient* send stays open, for twice as long each
        time, while short ones go round the coordinators.
        """
        began, first, urls = time.monotonic(), self._favourite.index, self.coordinators.order()
        deadline = began + self.timeout - spent
        exchange = Exchange(method, path, body, id, results, deadline)
        short, tries, silences = PATIENCE + len(body or "") / SLOW_UPLOAD, 0, 0
        patient: Pending | None = None
        candidates = set(urls)

        try:
            while (left := deadline - time.monotonic()) > 0 or (patient and patient.done()):
                if tries or self._favourite.is_in_doubt:
                    yield from self._lookout.ask_standby()
                    if set(urls) != set(order := self.coordinators.order()):
                        urls, candidates = order, set(order)
                        self._count_coordinators()
                url = urls[(first + tries) % len(urls)]
                yield from self._look_before(url, left)
                sent = time.monotonic()
                left = max(deadline - sent, 0.001)
                if patient is None and silences:
                    # Patience that is spent behind a firewall is lost to a slow answer.
                    is_proven = url in self.coordinators.proven()
                    if not is_proven and not (yield from self._passes("/healthz", url, left)):
                        tries += 1
                        yield back_off(tries)
                        continue
                    send = exchange.send_to(url, short * 2**silences, "patient")
                    patient = yield Start(send)
                    patient_url, patient_sent, tries = url, sent, tries + 1
                    yield Wait(patient, min(deadline - time.monotonic(), short))
                    continue
                if patient and patient.done():
                    url, sent, reply, patient = patient_url, patient_sent, patient.result(), None
                elif patient and not id and (yield from self._passes("/readyz", patient_url, left)):
                    # A read starts afresh with each send, so more of them would only make work.
                    # But a coordinator that is cut off, and so is not ready, will never answer.
                    yield Wait(patient, min(deadline - time.monotonic(), short))
                    continue
                else:
                    kind: Kind = "again" if tries else "first"
                    reply = yield exchange.send_to(url, short, kind)
                    tries += 1

                if isinstance(reply, Answer):
                    is_taken = reply.status not in NOT_TAKEN
                    if reply.status == NO_SUCH_PATH:
                        candidates.discard(url)
                        is_taken = not candidates
                    if reply.status < 500 and is_taken:
                        exchange.status, exchange.body = reply.status, reply.body
                        self._note_answer(url, reply, sent)
                        if body is not None:
                            self._deciding = reply.headers.get(DECIDING_HEADER, "")
                        yield from self._follow_layout(url, reply, deadline)
                        break
                    if reply.status == TURNED_AWAY and DATE_HEADER in reply.headers:
                        self._clock.hear(reply.headers, sent)
                        self._unchecked.pop(id or "", None)
                        if may_redraw and id and not (exchange.unanswered or patient):
                            exchange.is_misdated = date_ms_of(id) > self._clock.date_ms()
                        if exchange.is_misdated:
                            break
                    reply = Silence(reply.body["detail"], is_taken)
                exchange.unanswered |= reply.may_have_arrived
                exchange.goes_alone |= reply.must_go_alone
                if id and (exchange.unanswered or patient):
                    # It must now be sent as it is.
                    self._unchecked.pop(id, None)
                # A try that the deadline has cut short says less than the one before it.
                if tries == 1 or not reply.timed_out or time.monotonic() < deadline:
                    exchange.failure = f"{url}: {reply.why}"
                silences += reply.timed_out and patient is None
                yield back_off(tries)
        except Exception as mishap:
            if id is None or not exchange.has_begun:
                raise
            raise OutcomeUnknown(id, f"the client failed with {mishap!r}") from mishap
        finally:
            # A call with little time, or one that is cancelled, may have asked no other.
            if exchange.status is None and not exchange.is_misdated:
                self._favourite.note_silence(first, began)
            if patient:
                exchange.unanswered = True
                patient.cancel()
        return exchange

    def _look_before(self, url: str, left: float) -> Call[None]:
        """If the client changes cluster here, the old one's node turns the send away."""
        if url not in self.coordinators.given:
            yield from self._lookout.check(min(GIVEN_WAIT + 4 * self._favourite.quickest, left / 2))

    def _note_answer(self, url: str, answer: Answer, sent: float) -> None:
        self._clock.hear(answer.headers, sent)
        self._is_date_hopeless = False
        index = self.coordinators.note_answer(url)
        self._count_coordinators()
        self._favourite.note_answer(index, time.monotonic() - sent)

    def _count_coordinators(self) -> None:
        self._favourite.count = len(self.coordinators.order())
        self._favourite.proven = len(self.coordinators.proven())

    def _follow_layout(self, url: str, answer: Answer, deadline: float) -> Call[None]:
        """The call has its answer, which nothing here may spoil. A later one can ask again."""
        known, layout = self.coordinators, answer.headers.get(LAYOUT_HEADER)
        if layout in (None, known.layout) or (left := deadline - time.monotonic()) <= 0:
            return
        known.layout, has_learnt = layout, False
        try:
            with suppress(Exception):
                reply = yield ask_for_coordinators(url, min(left, PATIENCE))
                if isinstance(reply, Answer):
                    known.learn(url, reply.body)
                    self._count_coordinators()
                    has_learnt = True
        finally:
            if not has_learnt:
                known.layout = None

    def _passes(self, check: str, url: str, left: float) -> Call[bool]:
        wait = min(left, PATIENCE)
        reply = yield Send("GET", url, check, None, wait, lambda status, _: status < 500, "again")
        return isinstance(reply, Answer)


class Pages(Generic[T]):
    """The pages of a scan, all as of the first one's snapshot."""

    def __init__(self, cluster: Cluster, read: Read[Page[T]], snapshot: str | None) -> None:
        self._cluster, self._read, self._snapshot = cluster, read, snapshot
        self.more = True

    def next(self) -> Call[list[T]]:
        results = yield from self._cluster.read([self._read], self._snapshot)
        page: Page[T] = results[0]
        bound = "before" if self._read.json.get("reverse") else "after"
        self._read = replace(self._read, json={**self._read.json, bound: page.next})
        self._snapshot, self.more = results.snapshot, page.next is not None
        return page.items
