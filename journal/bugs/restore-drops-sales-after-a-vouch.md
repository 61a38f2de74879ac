# A restore dropped sales after a vouch

**Found by** an independent check of backups and the feed.

**Seen.** A decision group lost its disks and was vouched for. Of 40 later sales in a new archive, a restore had about 20 seats and 20 payments, and said "every commit".

**Cause.** The group gave out its feeds' places again. A shard kept its old, higher count, and a restore took each branch at or below that count to be in the base. If the group also had its old term again, the shard kept that count even while it applied new commits, and the group dropped those from the feed before the shard had logged them.

**Fix.** A branch is in a checkpoint only if both its place and its timestamp say so. A shard goes back to the feed's count with its first commit, and until then its word drops nothing new from the feed. A base whose count the log does not bear out is refused, by the archiver too. That mends old archives, or refuses them. A base also records the losses that it follows, and the restored cluster reports them. [The design](../one-history-for-each-base.md) has the options.

**A wrong guess.** We took the shard to go back at its next commit already. The first version then refused every later base, which showed the second half of the cause. To refuse any base with a shard that is ahead would never end for an idle shard.

**Test.** `archived_histories::a_base_whose_shards_still_count_a_lost_logs_commits_gives_every_later_sale`, and `a_count_from_before_a_loss_hides_no_branch`. The script is `testing/defects/restore-drops-sales-after-a-vouch.py`.
