# A leader whose reads had stalled kept its group

**How it showed.** A leader whose disk hung on reads was not replaced, and whatever needed its disk failed. The simulator's `cold` seeds 7306757,
276744907583 and 5276744908013 showed it on `714682b`.

**Cause.** A leader judged its disk only by its writes.

**Fix.** The [placement policy](../one-placement-policy.md) now counts for how long a leader's fetch has gone without a piece, once that is 100 ms ([later 50](slightly-slow-reads-keep-leader.md)).
It is timed by the piece, so that a large fetch is not taken for a slow disk. Two things keep a group from going round:

- A follower looks nothing up, and so would always seem quicker. A leader whose reads are slow now has its followers read from their devices too,
  past the page cache. Where every disk is slow, nobody moves. A follower whose last read was slow goes on trying, and is not handed its group back meanwhile.
- The wait counts with those for the network and for a core, because leading may cause it, as under a limit on reads a second. The rule for those then applies:
  a group changes leader at most once for each member in 30 s. Only what a wait has beyond 2 s is always blamed on the disk.

**Tests.** In the simulator's `cold`: `an_old_outcome_can_be_had_though_the_leaders_disk_is_slow_to_read`, `a_leader_whose_reads_hang_hands_over_and_returns_only_once_they_do_not`,
`a_leader_whose_reads_hang_hands_over_though_every_replica_has_done_so_before`, `no_leader_moves_when_every_disk_is_slow_to_read` and `a_group_does_not_go_round_and_round_when_leading_makes_reads_slow`. The simulator's stalled disks now stall reads too.

**Cost.** One more field in a message between peers, within protocol 6. A follower makes up to ten small reads a second while its leader's reads, or its own, are slow.

**What remains.** A leader finds the stall only when a request misses the page cache. If leading alone makes every disk give no piece for over 2 s, the group changes leader every 3 s.

**Not kept.** A rough change counted a long fetch as a stalled write, and measured nothing on the followers. By reading, it would pass a group round for ever where every disk is slow.

An independent check hung the reads of the leader and of either follower together, let reads come only every 0.6 s, and hung each leader's reads in turn. It found that the fourth
leader in 30 s kept its group for over 15 s, because it took the hang for a cost of leading. The limit of 2 s was added for that.
