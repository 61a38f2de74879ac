# An archiver's late hold undid its release

**Found by** reading the fixes for orders.

**How it showed.** A copy of an archiver's hold reached a decision leader after `archive release`. The group kept its log for another day, and reported a stalled archive until it was released again.

**Cause.** Holds and releases were applied in the order in which they arrived, though each has a timestamp.

**Fix.** A release is always logged, with a watermark of its timestamp. A leader begins no hold whose timestamp is below a release that it has heard, or below the mark that its term began with. No format changes.

**Cost.** A first hold that crosses an election or any release is dropped. Archivers repeat theirs all the time.

**Limit.** The timestamp is the coordinator's. A request that is held up before it reaches one is [a new order](late-copy-removes-a-kept-host.md).

**Test.** `orders::an_archivers_late_hold_does_not_undo_its_release`.
