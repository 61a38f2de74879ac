# A restore forgot a vouch for an unasked shard

**Found by** an independent check of recovery and backups, on e6b48afd.

**Seen.** A decision group was vouched for while a shard was away, and `status` listed a possible loss. A cluster restored from a later backup listed none.

**Cause.** Replicas left that kind of loss out of their answer to archivers, so that it would call for no base. A base's record of losses comes from the same answer.

**Fix.** They answer with every loss. The archiver records all, and leaves that kind out only when it compares histories.

**Cost.** An archiver of e6b48afd takes one needless base after such a vouch.

**Test.** `archived_losses::a_restore_reports_a_vouch_for_an_unasked_shard_which_calls_for_no_base`. The script is [restore-forgets-an-unasked-shard.py](../../testing/defects/restore-forgets-an-unasked-shard.py).
