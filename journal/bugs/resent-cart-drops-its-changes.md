# A resent cart drops its later changes

**Open.** **Found** by an independent check of the clients and commands, on `8d7ad85c`, in two runs of two with a passing control.

**How it shows.** If a cart lapses during a replay of `undone.jsonl`, sending its line again overwrites its later changes, whose charges stay.

**Cause.** `Firings` marks only timers that fired in the old cluster.

**A fix that has not been tried.** Give the longest delay to a timer that a later line cancels.

**Test.** [`resent-cart-drops-its-changes.py`](../../testing/defects/resent-cart-drops-its-changes.py), which is expected to fail.
