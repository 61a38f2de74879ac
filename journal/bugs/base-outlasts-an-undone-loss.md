# A base outlasted a loss that had been undone

**Found by** an independent check of recovery and backups, on e6b48afd.

**Seen.** A shard went on from old disks, and the archiver took a base. The newer disks were put back before it had served a client. The cluster then had 40 seats, and a restore had 20. `verify` found nothing.

**Cause.** The archiver asked only whether the cluster had a loss that the base lacked. The newer disks have one loss fewer, and are at the same place in every feed.

**Fix.** A base is of no more use once a majority of a group is without a loss that it follows. The archiver then takes another, and gives up one during which that happens.
The audit ends the old base at the shard's next change of leader, if the shard's next word in the archive lacks such a loss, or if it has retired without a word.

It does so only until the shard has logged a commit that is later than the base, since a leader on the other disks would halt from then on. Without that condition, an archiver that was away for an election and a later wipe would hear the wiped shard's word, and end the base at the election. That would refuse just the instants which have the lost commits.

**Cost.** It still does that if the shard had logged nothing between the base and that election. The log cannot tell that from an undone loss.

**Tests.** `archived_losses::an_archiver_takes_a_base_once_a_loss_has_been_undone` and `a_base_gives_no_instant_after_its_loss_was_undone`. `a_base_that_follows_a_loss_outlasts_elections_and_gives_what_the_next_loss_takes` guards against refusing too much. The script is [base-outlasts-an-undone-loss.py](../../testing/defects/base-outlasts-an-undone-loss.py).
