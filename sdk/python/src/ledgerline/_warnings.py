"""Logs what a coordinator says of reads that may have asked the wrong thing."""

import logging
import math
import time
from collections.abc import Sequence

# A right program can get one with every read.
QUIET_S = 60


class Warnings:
    def __init__(self) -> None:
        self._next = -math.inf

    def log(self, warnings: Sequence[str]) -> None:
        if warnings and (now := time.monotonic()) >= self._next:
            self._next = now + QUIET_S
            logging.getLogger("ledgerline").warning("ledgerline: %s", warnings[0])
