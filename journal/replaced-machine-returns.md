# A replaced machine came back and voted

**How it showed.** A paused machine was taken for dead and replaced. When it woke, its peers took it back. One seat had two voters, and a seat was sold twice.

**Cause.** Peers accepted any incarnation of a member, and the old machine had no reason to doubt its disk.

**Fix.** A replica that rejoins, on an empty disk or after a reboot, takes its seat's next *generation*, and rejoins only once a majority has logged that. A machine that hears of a later generation for its own
seat has lost data: part 7 of [the rule](old-disks.md).

**Tests.** `gone_back::a_machine_that_was_replaced_comes_back_and_sells_no_seat_again` and its neighbours. The simulator replaces machines, and brings them back.

**Cost.** Rejoining waits for one sync on a majority. If both machines stay on, they keep displacing each other, so switch one off.

An independent check sold a seat twice with a successor on a *copy* of the disk, which at first took no generation. See also [the rule](old-disks.md).

An independent check ran its cases again after the last fixes, with empty and copied disks, on a shard and a coordinator. No seat was sold twice.

**A leader that was stopped in mid-write.** A random seed found one more case. A follower acknowledges an entry that the leader has yet to sync. The leader is replaced by a copy of its disk, and the follower loses its own
and is repaired. The original then finishes its write, counts the old acknowledgment, and calls the entry replicated. So a leader that has been stopped for 250 ms with a write under way has its followers acknowledge again.
If neither of its clocks shows the pause, it cannot know, and [that case is open](unseen-snapshot.md). The test is `gone_back::a_replaced_leader_that_finishes_its_write_counts_no_old_acknowledgment`.
