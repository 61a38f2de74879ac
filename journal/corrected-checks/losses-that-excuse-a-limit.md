# The losses that excuse a base's limit

**What changed.** `Sim::has_accepted_a_loss` passes over `Cause::UnaskedShard`.

**Why.** The simulator lets a base end early only at a group that has accepted a loss, and asks the replicas as an archiver does. They used to leave that kind out, and [now include it](../bugs/restore-forgets-an-unasked-shard.md). Unchanged, the check would have excused more.

**Is it as strict?** Yes. It counts the same losses as before.

**Review.** An independent review, by reading, accepted it. It only keeps an excuse from widening.
