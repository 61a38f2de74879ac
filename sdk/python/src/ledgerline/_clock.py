"""The date for new ids: this machine's, less what it is known to be ahead of the cluster.

Only its date tells a restored cluster that an id is from before the restore. One that is dated
ahead passes for new, and could commit in both clusters.
"""

import math
import time
import weakref
from collections.abc import Mapping

DATE_HEADER = "ledgerline-latest-ms"
# A coordinator turns a request away with 429 if this header's date is later than its own latest.
CLOCK_HEADER = "sender-clock-ms"
# A greater lead is left in the id. The cluster then refuses it, which shows the wrong clock.
MOST_LEAD_S = 6 * 3600
# If the wall clock has gained or lost this much on the steady one, it has been set.
STEP_S = 1.0
# An answer that took longer would hide as much of the lead.
PROMPT_S = 1.0
# Answers without a date count only once they have gone on so long. Another coordinator may know it.
UNDATED_S = 1.0


class Clock:
    _all: "weakref.WeakValueDictionary[int, Clock]" = weakref.WeakValueDictionary()

    def __init__(self, takes_any_lead: bool = False) -> None:
        """A sale with SQL asks for that. Under an id that the cluster refuses, its locks stay."""
        self._most_lead_s = math.inf if takes_any_lead else MOST_LEAD_S
        # The wall clock less the steady one when a coordinator last answered, and the lead then.
        self._reading = math.nan, 0.0
        self._undated_since = math.inf

    @classmethod
    def of_any_client(cls) -> "Clock":
        """The one with the latest date, so that a slow cluster makes no other's ids expire."""
        heard = [it for ref in cls._all.valuerefs() if (it := ref()) and it.is_checked()]
        return max(heard, key=cls.date_ms, default=None) or cls()

    def hear(self, headers: Mapping[str, str], asked: float) -> None:
        wall, steady, told = time.time(), time.monotonic(), headers.get(DATE_HEADER, "")
        lead = self._lead()
        if lead is None and not told.isdecimal():
            self._undated_since = min(self._undated_since, steady)
            if steady - self._undated_since < UNDATED_S:
                return
        self._undated_since = math.inf
        if told.isdecimal() and (lead is None or steady - asked < PROMPT_S):
            lead = max(0, wall - (steady - asked) - int(told) / 1000)
        self._reading = wall - steady, lead if lead and lead <= self._most_lead_s else 0
        Clock._all.setdefault(id(self), self)

    def is_checked(self) -> bool:
        """Whether a coordinator has answered since this machine's clock was last set."""
        return self._lead() is not None

    def date_ms(self) -> int:
        return time.time_ns() // 1_000_000 - int(1000 * (self._lead() or 0))

    def _lead(self) -> float | None:
        origin, lead = self._reading
        return lead if abs(time.time() - time.monotonic() - origin) < STEP_S else None
