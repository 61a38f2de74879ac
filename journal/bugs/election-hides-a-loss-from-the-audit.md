# An election hid a loss from the audit

**Found by** an independent check of the fixes to backups.

**Seen.** A shard went on from a loss, and changed its leader before its next commit, as an idle one does to hand back to its preferred leader. `verify` listed the instants from there to the next base, and `restore` laid their commits over the lost ones. Two buyers had then paid for one seat.

**Cause.** The audit wanted a commit in the term whose fence lacked some. The vouched leader logs that it passes over them, so its successor lacks nothing. The decision logs look the same if the right disks were put back.

**Fix.** Whenever the log shows a shard's new leader, the archiver asks a majority of that shard for its losses, and stores the answer in the same segment. The note of a loss is on a majority before the entry that passes over it is. The first commit after a halt now ends the base, unless such an answer shows no new loss. A later answer will do, if the shard was away.

**Tried first.** Counting a successor's commit if the lacking leader's term began a new era. That rested on a wrong guess: a vouch raises the era of the marks, and not that of the terms.

**Rejected.** Ending the base at every halt would refuse up to six hours of good instants after disks are put back. A record in the decision log would change the takeover, and do nothing for existing archives.

**Cost.** The archiver decodes every entry, and a segment waits up to a second for a shard without a majority, once in five. If disks were put back under an earlier build, the instants from there to the next base are refused until a new archiver has asked that shard, which needs cluster version 15. `undone.jsonl` has their commits.

**Tests.** `archived_losses::an_election_does_not_hide_that_a_shard_went_on_empty`, the four after it, and [the script](../../testing/defects/election-hides-a-loss-from-the-audit.py).
