# A planted bug that a read's pins would hide

With [a read's pins](../bugs/cold-cache-stops-checkouts.md), a scan that starts again finds its blocks, so `read-starts-again-after-a-miss` would go unseen. Its test now runs a second time, with no memory for pins.
An independent check asked for that, in place of a second edit to the planted bug. The test's demands are unchanged.
