"""A sale that a driver runs with its `sell` call, and the audit of what the client reported."""

import uuid
from concurrent.futures import Future

from drivers import Driver, Message
from harness import payments
from ledgerline import Aborted, Client

# Every driver has these numbers too.
EVENTS, BUYERS, PRICE = 64, 1000, 4500


class Sale:
    def __init__(self, auditor: Client) -> None:
        self._auditor, self._name = auditor, uuid.uuid4().hex[:8]
        self._events = [f"{self._name}/event-{n}" for n in range(EVENTS)]
        buyers = [payments.open(f"{self._name}/buyer-{n}", overdraft=True) for n in range(BUYERS)]
        auditor.commit(*map(payments.open, self._events), *buyers)

    def start(self, driver: Driver, callers: int, seconds: float) -> Future[Message]:
        for_ms = int(1000 * seconds)
        return driver.start(
            "sell", sale=self._name, callers=callers, for_ms=for_ms, timeout_ms=10_000
        )

    def paid_for(self) -> int:
        return int(sum(self._auditor.read_all(*map(payments.balance, self._events))) // PRICE)

    def audit(self, tally: Message) -> None:
        """As many checkouts were paid for as were called committed, or now resolve so."""
        unknown = [it["id"] for it in tally["failures"] if it["outcome"] == "unknown"]
        bought = tally["committed"] + sum(map(self._has_committed, unknown))
        assert self.paid_for() == bought, f"{self.paid_for()} were paid for, but {bought} bought"
        # Every seat is new, so only a checkout that was sent under two ids can find its seat taken.
        for failure in tally["failures"]:
            is_passing = failure.get("reason") in ("busy", "unavailable")
            assert is_passing or failure["outcome"] in ("unknown", "unavailable"), failure

    def _has_committed(self, id: str) -> bool:
        try:
            self._auditor.resolve(id)
        except Aborted:
            return False
        return True
