# A resumed leader can leave its group without a leader

**What you would see.** After an [`unseen-snapshot`](unseen-snapshot.md) of a leader, a group of odd size can stay without a leader, though every replica is up. So can an even one, if a follower has restarted since that leader was elected, or is away.

**What to do.** Use a hypervisor that [tells](../../docs/recovery.md#resumed-virtual-machines), or resume nothing. [Choose between its two histories](../../docs/recovery.md#after-a-leader-was-resumed).

**Fixed for even groups** [whose followers have run on](#the-third-try). **This is open** for the rest where the hypervisor says nothing, and [closed where it tells](../asking-the-hypervisor.md). It has lost no outcome in any test.

**How it shows.** A leader is resumed from a snapshot of its memory. One follower has entries of its first life, and the other has entries of its second at the same positions. Nobody is then elected, and vouching does not help.
An independent check tried 288 such histories, which differed in timing and in the number of entries. In 216 the group waited for an operator.

**Cause.** Either life's entries may have been acknowledged, and no replica knows which. So the two followers refuse each other's votes, and the former leader does not stand.
Before [the fix for a lost sale](second-life-wins-an-election.md) it did stand, and 48 of those 216 recovered. It cannot tell them from the history in which that loses a sale, so the fix was kept.

**What to do.** See [the recovery page](../../docs/recovery.md#after-a-leader-was-resumed). Its first two steps were tried in the simulator alone, where they worked in 36 runs of 36.

**In a group of three the wait is right.** Each life has a majority with one follower, so both may have been acknowledged. `resumed::a_group_forgets_neither_life_if_both_were_acknowledged` has the logs of the expected failure below,
and differs in that the first life heard its follower's answers. Only the memory that the snapshot replaced knew that. So a rule that elects one of these logs, by what the nodes hold, forgets an outcome that was told.
That assumes that one log is kept and the other dropped. The two could be merged if they held only aborts, but not if each sold the same seat.

**Tried.** Letting the former leader stand is the planted bug `either-life-is-elected`. That test catches it.

**In an even group the wait is needless,** since only one life can have had a majority. So a candidate now counts the vote of a replica whose last entry differs from one that the candidate knows to be replicated. That replica then gives up its log.
Of 600 random resumptions under load in groups of six, 22 had ended without a leader, and 8 still do. The test is `resumed_even::it_does_if_the_first_lifes_entries_are_known_to_be_replicated`.

That did not help if nobody knew either entry to be replicated. Of 24 such histories, three or four ended without a leader, by the timing, and none lost an outcome.
Only the side with the longer log can see that the two differ, and a replica that rejoins takes that log for its floor. Not built: a replica that sees half of the group without its entry gives it up, and floors name entries by checksum.
The first makes several disks empty at once, and the second changes the rule for rejoining, so both want the model first.

**Tried, and reverted:** [a candidate also counts such a vote](resumed-leader-leaves-no-leader.patch) if half of the group, not counting the former leader, has its own entry there. If no other disk has gone back, the other can then have had no majority. With it `resumed_even::and_elects_a_leader` passes.
`testing/models/remainders.py` lists every placing of the two entries in groups of three, five, six and eight, and breaks if the former leader counts. The 600 random resumptions were not repeated with it.

**The first patch for that gave up an acknowledged entry,** though it had passed the model, every script and 200 seeds. It counted a peer by the last entry that any of its messages had named, and the model assumed that this was on its disk.
But a follower can name the first life's entry before its sync, crash, and then give the second life its majority. In the second patch a vote counts only by what peers said in answer to this candidate's requests for votes.
Those answers wait for the disk, and end the former leader's term for that peer. A pre-vote still goes by any word. If the other life's voters answer first, the election fails, and the next one has what it needs.
The model now has that follower. The test is `resumed_even::but_not_on_the_word_of_a_follower_that_had_yet_to_sync`.

**The second gave one up too,** if one follower also came back on an old or empty disk. That follower gives the first life its majority, forgets it, and rejoins through the second. It then truly has the second life's entry, and completes the half.
Of 48 such histories in a group of six, 33 forgot an outcome with the patch and 25 without. In the other eight both lives had told outcomes, and the group rightly waits. The patch cures only a stoppage, so it was taken out.
The model has that disk now, and the test is `resumed_even::nor_if_one_of_that_half_has_come_back_on_an_old_disk`. The 25 belong to [`unseen-snapshot`](unseen-snapshot.md#what-remains).

## The third try

From cluster version 18, a candidate for which half of the group has voted asks the rest for the last vote, whatever their logs and floors. That half must not include the former leader, nor anybody who has rejoined in its term,
and each must have a log that the candidate's continues. It then meets every quorum with a member that has forgotten nothing. The rules are in `crates/replica/src/guard/dispute.rs`.

| option | verdict |
|---|---|
| The second patch, without those that have rejoined | It is safe, but elects only the side with the longer log. Not built. |
| A replica gives up its log once half of the group lacks its entry | Up to six disks of twelve are then empty before there is a leader. And one that has rejoined keeps the false log for its floor, and passes that on. Not built. |
| The candidate pleads for the last vote | Chosen. No file is given up before there is a leader, whose term is above every floor. |

`testing/models/two_lives.py` tries every division of 4 to 12 members, with a minority of bad disks and lost last writes. No outcome is forgotten, and somebody can plead unless a follower has rejoined. Six weakened rules fail.
It looks only at the state in which the votes are cast. That a vote lapses when its sender restarts rests on the links, as in any election.
In the simulator, all 30 staged divisions of six and twelve elect a leader, and so did 150 random resumptions of a decision leader of six under load (`RESUMPTIONS=150`). Those seeds were not run without the rule.

**What remains.** The wait in a group of three is right, as above, and so is that after a follower has rejoined: it may have helped both lives. A follower that has only restarted counts as one that has rejoined, since its disk does not say when it last did. That could be mended.
A second machine that is resumed unseen could now cost an outcome where the group used to wait.

**Tests.** `resumed_even::and_elects_a_leader`, which was an expected failure, the test after it, and the planted bugs `rejoiner-is-a-witness`, `any-voter-is-a-witness` and `nobody-heeds-a-plea`.

**Expected to fail:** `resumed::a_group_elects_a_leader_though_each_follower_has_entries_of_another_life`.
