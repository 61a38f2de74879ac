# A wrong vouch for a reboot left no record

**Found** by reading: [the record of losses](vouched-cluster-hides-partial-sales.md) left it out.

**How it showed.** An operator said that a decision group had only rebooted, though its disks were old and the shard that knew better was away. Commits were gone, and `status` listed no loss.

**Cause.** Every node within reach has the same bytes as after a vouch that was true, so none was recorded.

**Fix.** From cluster version 16, a vouch that ends a decision group's roll call records a possible loss, `unasked_shard`. After any other vouch for a reboot the shards are still heard, so an ordinary power cut records none.
If they know no better, that is [another bug](unnoticed-old-majority.md).

To record the existing `unconfirmed_disk` needed no new version. But that expires the feed's cursors and breaks the archive, which would lose changes after a true vouch. Readers ignore the new cause.
So they learn of a wrong vouch only when the shard returns, the group halts, and that loss is accepted.

**Cost.** After such a vouch, even a true one, `status` exits with 4 and the alert fires until the record is cleared.

**Test.** `old_majorities::a_vouch_that_wrongly_said_rebooted_is_reported`.
