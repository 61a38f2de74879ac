# A machine that was resumed with its memory was trusted

**How it showed.** A follower was resumed from a snapshot of its memory and disk. It helped to elect a leader that lacked a sale, or stopped on an assertion in Raft.

**Cause.** As for [a disk with its witness](old-disks-pass-for-current.md), but the process does not even restart. A resumed *leader* is worse, since it goes on in its old term:

| it would | what stops it |
|---|---|
| Vote, or acknowledge | The marks. Every message also echoes the receiver's count of ticks, so a memory that has gone back is exposed though nothing was logged. And it names the sender's last entry, which the leader of that term must have. |
| Propose a second entry at a position that it has used, which Raft takes for the first | Marks and appends name entries by checksum. A follower that has seen the leader go further refuses the entry. One that took it sets its files aside and is rebuilt (`forks.rs`). |
| As a shard's leader, vote for a seat that has been sold since | Its connections cannot have survived. After any new connection it defers votes and reads until a majority has answered it. |
| As the catalog's leader, repeat timestamps | Each answer about a batch says how far its giver has seen the others go. One that is contradicted does not count. |

**Tests.** `testing/sim/tests/scripted/gone_back.rs`. Runs are deterministic, so a second run that stops earlier is a true snapshot. Random seeds also
pause a process, start a successor on a copy of its disk, and later resume the original.

**Cost.** See [the rule](../old-disks.md), which also has what an independent check found.

**Limits.** [A snapshot that nobody present saw go further](unseen-snapshot.md) is not exposed by these. One that is too brief for any of this to show is [exposed by receipts](brief-snapshot-forgets-a-vote.md).
