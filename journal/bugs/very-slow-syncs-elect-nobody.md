# Very slow syncs elected nobody, and two followers could split the vote twice

**What you would see.** With syncs of 1.8 s, an election takes 4 to 7 s. With syncs of over about 240 ms, sales can take over 5 s to resume after a power cut.

**What to do.** Use quicker disks.

**How it showed.** With syncs of 1.8 s, a group that had been serving never elected another leader. Separately, a sick leader took 6.2 s to replace, because its two followers stood at the same moment twice running.

**Cause.** An election is given 1.75 s at most. The candidate then begins its next pre-vote, and Raft drops the votes that come after that. And two that stand at once grant each other's pre-votes.

**Fix.**

- Once elections are as long as they get, a late vote reopens the election. It is for the same term, so it is still good. This works however slow the disks are.
  Allowing longer elections was tried, and passes too, but a candidate that died would then hold up its group for over 4 s.
- Of two whose pre-votes cross, the one with the shorter log, or else the later seat, makes no use of the other's grant.
- A replica that finds that it has missed whole elections, and has voted for nobody, stands within 250 ms. A leader no longer keeps the count of the elections that it took to win.

**Tests.** `majorities::a_group_elects_a_leader_on_any_disks_on_which_the_last_one_served` and `two_followers_that_stand_at_the_same_moment_do_not_split_the_vote`.
The two tests that showed the split and the missed elections are unchanged, seeds included.

**Cost.** None known.

## Groups of five and more

An independent check found that this held only for three. On real processes with syncs of 1.8 s, four of five went through 32 terms in 128 s and never served. A candidate asks for votes only after
its sync, so the others stood too, and each voted for itself.

A replica whose syncs take 100 ms or more now lets the first candidate go first. It syncs a frame of its own, which takes about as long, and does not stand until a little after that. It does so
once in a term. And a late vote reopens its election from the first try. With syncs of 1.8 s, in six runs of the simulator each:

| seconds until a leader serves | before | after |
|---|--:|--:|
| two of three | 19 to 23 | 6 to 12 |
| four of five | 10 to over 60 | 8 to 10 |
| eleven of twelve | 13 to over 60 | 6 to 10 |

The test is `five::four_of_five_elect_a_leader_on_any_disks_on_which_the_last_one_served`. With syncs of 150 ms an election takes up to 0.3 s longer. Eleven of twelve with syncs of 3 s
still split their votes, which had [a fix of its own](slow-twelve-split-their-votes.md).

## Still open

Such a group elects a leader, but not always within the five seconds. Since [a candidate's sync overlaps its voters'](seals-slow-a-recovery.md), two of three took 3.7 to 7.2 s in six runs.
What is left are the votes and the leader's first entry, which Raft needs in that order. One simulated sync in five takes twice its delay.
After a power cut there are also the generations and the shards' fences, which make about twenty syncs in a row.

**Expected to fail:** `open::slowness::an_outcome_comes_in_time_after_an_election_on_very_slow_disks` and `slow_syncs::sales_resume_in_time_after_a_power_cut_with_syncs_of_280_ms`.
