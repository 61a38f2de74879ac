# A replaced machine came back and voted

**How it showed.** A paused machine was taken for dead and replaced. When it woke, its peers took it back. One seat had two voters, and a seat was sold twice.

**Cause.** Peers accepted any incarnation of a member, and the old machine had no reason to doubt its disk.

**Fix.** A replica that rejoins, on an empty disk or after a reboot, takes its seat's next *generation*, and rejoins only once a majority has logged that. A machine that hears of a later generation for its own
seat has lost data: part 7 of [the rule](../old-disks.md).

**Tests.** `gone_back::a_machine_that_was_replaced_comes_back_and_sells_no_seat_again` and its neighbours. The simulator replaces machines, and brings them back.

**Cost.** Rejoining waits for one sync on a majority. If both machines stay on, they keep displacing each other, so switch one off.

An independent check sold a seat twice with a successor on a *copy* of the disk, which at first took no generation. See also [the rule](../old-disks.md).

An independent check ran its cases again after the last fixes, with empty and copied disks, on a shard and a coordinator. No seat was sold twice.

## A leader that was stopped in mid-write

**How it showed.** A random seed found one more case. A follower acknowledges an entry that the leader has yet to sync. The leader is replaced by a copy of its disk, and the follower loses its own
and is repaired. The original then finishes its write, counts the old acknowledgment, and calls the entry replicated.

**Cause.** The acknowledgment and the sync were never true together, and the news of the repair went to the successor.

**Fix.** After each sync a leader asks its followers to confirm its term. It counts its own disk only beside followers that have both acknowledged the entry and answered that question
(`crates/replica/src/replica/own_sync.rs`). Each of those had the entry at some instant after the leader did. No clock takes part, so it does not matter where the pause falls:

| the leader is stopped | why nothing is lost |
|---|---|
| Before its sync has ended | The question comes after it has woken. A follower that has lost its disk answers in a new life, which voids its acknowledgment. One that knows of the successor's generation exposes the leader. |
| After that, with acknowledgments or answers read, on their way or in its socket | The copy has the entry. Whoever rejoins hears of it from the successor. If the successor is empty instead, it is a bad disk like any other, and the rest of the majority tells it. |

Followers that are a majority by themselves need no such answer. But the model then found a sibling in groups of three. One follower acknowledges, loses its disk, and rejoins by the word of the other and of a successor that has taken no generation yet.
The original wakes, the other acknowledges too, and that makes two. So a leader of three with open entries now heeds the news that somebody has rejoined, as larger groups always did (`crates/replica/src/guard/hearsay.rs`).

**Tests.** `gone_back::nor_does_one_whose_clocks_have_both_missed_the_pause` and its two neighbours, and `a_replaced_leader_hears_from_the_third_that_a_follower_has_rejoined`. Each fails with its planted bug.
[The model](../old-disks.md) loses a commit without either rule. Random seeds again bring back a replaced leader at any moment, with clocks that miss the pause.

**Cost.** One small question and one answer for each follower, each time that a leader syncs entries. They wait for no disk. An entry is replicated once followers alone have synced it in a majority, or else
at the later of the usual moment and one round trip after the leader's sync. So a commit is delayed by one round trip at most, and only if the leader's disk is not ahead by that much. A leader of three
that has open entries when a follower restarts asks the other again. No format or message changed.

**Tried and dropped.**

- *Asking again after a pause of 250 ms.* It was the first fix, and needed a clock that shows the pause.
- *Counting only acknowledgments that arrive after the sync.* An old one may lie in the socket.
- *Syncing before sending.* It is as safe, but puts two syncs in a row into every commit.

An independent check read the rule for early commits and for hangs, and found none. Its random runs of other faults passed with it. On real processes five replicas with syncs of 0.9 s elected a leader and committed,
and the script passes. It scripted no new history of a replaced leader.
