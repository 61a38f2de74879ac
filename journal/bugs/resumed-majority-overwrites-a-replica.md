# A resumed majority overwrote the replica that knew better

**What you would see.** If a majority is resumed from snapshots, with no word from the hypervisor, a replica that returns with the lost sales should stop the group. It is overwritten instead if it never heard that they were replicated, or had been over 2,048 entries behind and went less than a hundredth of that beyond the snapshot.

**What to do.** As for [`unseen-snapshot`](unseen-snapshot.md). Copy that replica's disk before you start it.

**How it showed.** Every machine of a group but one is resumed from a snapshot of its memory, and no clock shows it. They go on, and trim their logs. The last replica returns with sales that they lack.
It was sent a copy of their table, set nothing aside, and a seat was sold again. The same would happen to a replica that returned to old disks more than 1,024 terms after they had parted.

**Cause.** One leader went on in one term, so both histories had [the same outline](two-histories-share-a-term.md). Only the checksums of entries differed, and those left with the log.

**Fix** (`crates/replica/src/rollback/samples.rs` and `content.rs`).

- Each entry has the checksum of its leader's previous one. So two histories of a leader differ at every index after the fork, and any one will do to compare them.
- A replica keeps the checksums of a few replicated entries for good: at each index, at every 16th, every 256th and so on. Of each scale it keeps the last, which every message carries, and the first 2,048 after each member's mark.
  They are in checkpoints, so they outlast a restart and come with a copy.
- A member that is away has a mark from before the fork. A later mark of it may come from the other history, through a member that lagged. So a replica also keeps the samples after the last mark whose checksum it found in its own history. However far it went beyond that, one of its last samples is among the others' first, in the last 128th of that way.
- If two samples differ, and the outlines cannot decide, both replicas stop and `status` reports two histories. Only replicated entries are compared, so no harmless fault can cause that.

**Tests.** `forks::a_resumed_majority_does_not_overwrite_a_third_that_had_more_from_the_same_leader` was an expected failure, and is otherwise unchanged.
`resumed_majority.rs` has long histories, restarts, the operator's choice of either side, and a group of five whose laggard returns first. Unit tests cover the sampling, the chain, and a fork 2,048 terms back.
The planted bugs are `samples-not-compared`, `checkpoint-has-no-samples`, `samples-follow-any-mark`, `chain-of-entries-not-checked` and `fork-forgotten-after-the-choice`.

**Cost.** Four more bytes in each entry, and a second checksum of it on the leader. Up to about 60 bytes in each message and frame, and [some tens of KB](#more-samples) in each checkpoint while a member is away.
It is part of directory format 11 and peer protocol 7. Throughput was not measured.

**What failed.** At first nothing kept the sample that differed. If the returning replica had the longer history, it dropped that sample, the fork no longer showed when the operator chose, and the group was stuck: 7 random runs of 150.
Now that sample is kept and sent, and a replica also compares with the entries in its log. Then 400 runs of 400 passed.

At first the samples also followed every mark. In a group of five, a member that had heard of the fifth's later mark, but had none of those entries, made the others drop the samples before it. The fifth was then overwritten.
The fix only keeps more checksums of replicated entries, at most twice as many, so it cannot raise a false alarm. It changes no format.

**Who tried to break it.** The first runs were the author's. An independent check read it for false alarms and found none, nor did one stop a group in 3,000 random runs of other faults. It did not resume a majority itself.

A later check did, 2,000 times. In five runs all replicas ended sound, with different tables. The returning replica had one entry more, and its log began just where the others' ended, so it had no checksum to show there. After the vouches they applied its last entry on top of their false one.
Now a replica gives up its files if a replicated entry names another predecessor than the one that it has applied. For that the chain must be exact, so a leader no longer makes an entry that Raft would refuse during a handover.
The check proposed that fix, and its 2,000 runs then passed. The test is `the_history_that_is_kept_is_not_applied_on_top_of_the_other`.
In one run, of five replicas, four went on waiting for an entry of the history that had been given up. A further vouch, as with `--even-if-behind`, ended that wait. With it, 1,000 more runs passed.

## What remains

Two cases are still open, under [a hypervisor that does not tell](unseen-snapshot.md). The replica is overwritten as before if:

- It went down before it heard that any entry after the fork was replicated, which takes one heartbeat. Its disk is then what it would be if a resumed leader had sent it an entry that nobody was told of.
  Expected to fail: `resumed_majority::a_third_is_kept_though_it_never_heard_that_its_sale_was_replicated`.
- It was over 2,048 entries behind at the snapshot, and caught up, and then went less than a 127th of that distance beyond the fork.
  Expected to fail: `resumed_majority::and_one_that_was_over_two_thousand_entries_behind`.

If the returning replica has the longer history and has trimmed it, the samples may not meet. The others are then behind their marks, so they wait for a vouch as old disks do, and keep their files.
The chain begins anew in each term. So, by reading, they could still take its entries on top of their own if its term ended at exactly their last index. A search of 108 short histories did not show that.

**Tried for the first, and dropped.** A replica also compared the last entry of another's log, replicated or not, with its own sample at that position, and stopped if they differed. That kept the third.
But one resumed leader, a mere minority, leaves the same entry behind, and its group then stopped until an operator chose. Three tests in `gone_back.rs` failed for that, as did one in `forks.rs`.
No comparison of logs can tell the two apart. Whether the buyer was told was known only to the memory that the snapshot replaced.

**No bounded sample covers the second.** The third may have been down at the snapshot, so nothing marks where the histories part, and it may have stopped one entry later. The others would have to check any
index since its mark, which takes some bits for every entry, for as long as a member is away. More samples of each scale only [move the limit](#more-samples).

Both arguments are about what the group's own replicas can compare. In both tests the coordinators go back too, so [notaries](unseen-snapshot.md) know nothing either. The second assumes that the evidence is bounded: four bytes for each entry while a member is away would do, and [was tried](#more-samples).

One idea was not tried. A leader's marks only rise, so two sets of one term's marks, each ahead in some seat, show that it was resumed. But one resumed leader can cause that with no fork at all, and the next leader's marks erase the evidence.

`testing/models/remainders.py` lists the few histories for a like idea: a replica that returns with a later mark of its own than the others know. A leader that merely dies leaves the same evidence.
With marks in the log, one that the replica knows to be replicated would tell, and the second case would shrink to the first. That is not built.

No such rule keeps the seat from being sold twice. Assume that every machine which answers is resumed, that nothing tells it so, and that a majority must sell without the third. Then it sells that seat before the third returns. A rule can only report it afterwards.

To set aside the files of every replica that cannot be compared exactly was weighed, and not built. Nobody would be told, and an ordinary catch-up could fill a disk.

## More samples

Each scale first had 64 samples. So a member that had been away for an hour was overwritten unless it ran for twenty minutes after the snapshot. With 2,048 that is half a minute, which includes its catching up.
A shard under load logs about four entries a second, so its replicas keep every checksum for some eight minutes. The format is the same, and the samples outlast restarts and come with copies as before.

| a member is behind by | samples | bytes in each checkpoint's record and offer | thinning, once a tick |
|--:|--:|--:|--:|
| 2,000 | 2,001 | 17,935 | 9 µs |
| 100,000 | 4,233 | 37,880 | 19 µs |
| 3.6 million | 6,640 | 59,396 | 31 µs |
| 86 million | 9,000 | 80,485 | 44 µs |
| five of twelve, by up to 3.6 million | 23,465 | 209,763 | 106 µs |

The times are the best of 200, in the simulator's profile on a busy machine. Nothing changes while every member keeps up.

**Tried: every checksum, for as long as a member is away.** With `u64::MAX` for `PER_SCALE`, `thin` drops none. That would close the case, but every checkpoint then grows with the absence. `growth::nothing_grows_under_steady_load_with_a_replica_away` failed: after 152 s a coordinator had 26.4 MB on disk and 6.7 MB in memory, against 3.0 and 0.5 with the bound.
A file of their own would spare the checkpoints, and was not built. It would need a bound too, and one stale checksum in it would stop a sound group until an operator chose.

**Tests.** `a_third_is_kept_though_it_was_far_behind_at_the_snapshot_and_went_little_beyond_it` was an expected failure. `so_is_one_that_was_further_behind_though_the_others_have_restarted` is new, and catches the planted `too-few-samples`.
