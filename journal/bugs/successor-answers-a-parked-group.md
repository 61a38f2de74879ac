# A shard's new leader answered a decision group that it had parked

**What happened.** A leader keeps the branches that arrive during its takeover. If it then did without a [closed group](../closing-a-decision-group.md), it dropped that group's later branches, but evaluated those that it had kept.
An independent check found this by reading. A script then got one vote and one refusal from such a leader.

**What it could cost.** The vote is harmless, since the group commits nothing until it has every fence from the catalog. A refusal needs no timestamp. So a leader that had been deposed meanwhile
could have told a buyer that a free seat was taken. The script does not go that far.

**Fix.** The end of a takeover drops those branches, as parking does (`shut_out`, in `crates/participant/src/leader/parking.rs`).

**Test.** `closing::a_successor_drops_what_a_closed_group_has_sent_during_its_takeover`, and the planted bug `successor-answers-while-parked`.
