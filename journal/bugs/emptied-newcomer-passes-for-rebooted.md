# A newcomer that had lost its disk passed for rebooted

**Fixed.** It came with [bequests](../bequests.md), and was in no release. **Found by** an independent check of those.

**How it showed.** A newcomer joined, and logged a sale with the leader. The leader stopped, and the newcomer lost its disk before the move had ended. It inherited its predecessor's files, `status` advised `vouch --rebooted`, and the seat was sold again.

**Cause.** An empty log was taken for proof that the newcomer had promised nothing. The model counts that disk as the one bad one, and has no vouch, so it saw nothing wrong.

**Fix.** Inherited files count as an old disk if the seat has had a generation in this tenure, whether the newcomer hears of that before or after it opens them. A newcomer joins only once a majority without it has logged its generation.
It now takes that generation only when a majority has its floor, so one that merely waits has none.
The first try distrusted all inherited files, because the first messages gave out the former holder's generation as the newcomer's.

**Cost.** If the leader's disk is lost in the tick or two between that generation and the joining, a coordinator's group needs `--accept-loss`, though nothing is lost.

**Test.** `moves::a_newcomer_that_has_joined_and_lost_its_disk_does_not_pass_for_rebooted`.
