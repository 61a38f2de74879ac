# Shards' inquiries buried an overloaded cluster

**How it showed.** With groups of twelve at the peak, on one disturbed machine, [locks were held for 13 and 20 s](../runs/benchmarks.md#what-the-fixes-cost). Those runs' logs were not kept. The simulator does the same
when every node shares its core and its disk: within ten seconds nothing commits, and the oldest lock is as old as the overload. Groups of three held locks for 8 s.

**Cause.** A shard asks about whatever it has held for 500 ms, and under overload that is every attempt. It asked every member of the decision group, up to twenty times a second, and after a second so did its two followers.
Each member passed that on to the leader, which answered all 36 copies, with a message for each attempt that had ended. A relayed answer overtook the finishes that were on their way, so the shard took those for lost and asked again.
For 483 branches, one run sent 215,000 finishes.

**Fix.** A group is asked in rounds (`crates/participant/src/leader/inquiry.rs`). A round goes to two members, and to one more for each follower that helps. The next round goes to the next members, so three get past any minority.
Rounds come every 200 ms, or every second while the group's attempts are ending. A new leader is asked at once.

**Tests.** The simulator's `floods::overloaded_groups_of_twelve_hold_no_key_for_long`, and `a_group_whose_attempts_are_ending_is_asked_seldom_unless_it_has_a_new_leader`.

**Measured.** In the simulator, with four groups of twelve and 500 buyers a second more than they can serve, or worse. One run each, over the last ten seconds.

| | commits a second, before | after | oldest lock, before | after |
|---|--:|--:|--:|--:|
| Stores share their cores with four others | 0 to 230 | 290 | 6.5 s | 2.2 s |
| All nodes do, and syncs take 200 ms more | 0 | 150 | over 5 s | 0.9 s |
| Eight groups, whose coordinators share their cores, and syncs take 100 ms more | 0 | 15 to 55 | 20 s | 4.9 s |

In the last row the coordinators have almost no time left for work, and the margin is thin. The peak has not been run again with groups of twelve.

**Cost.** A finish that is lost while others arrive is made up for within 1.5 s, not 0.5. If members are away, each round that misses costs 200 ms, or a second while other attempts are ending, and at most two do.

**Attempts that failed.** Fewer copies alone, at the old pace, only put the collapse off.

**Checked.** An independent check read it, and found no wrong answer and no hang. It noted that a lost finish also holds the keys of that group's later commits on that shard, for up to about 3 s while members are away.
