# Two causes to refuse a founder that the simulator overlooked

**Found by** the simulator. Seeds 2000573 and 5000002000634 of `cold` failed: "shard 4 waits for an operator, though no decision group has cause to refuse it".

In both, the shard had one lost disk and a rebooted one, and so needed a founder. In both, most of a decision group had changed lives since the shard last had a leader with a majority. That is [a listed wait](../../docs/recovery.md#shards-that-refound-themselves), and part of [an open issue](../bugs/rebooted-replica-waits.md). The nodes behave as before.

**A leader without followers (2000573).** The shard's leader was cut off from both followers at 0.34 s. Two of a decision group's three members restarted at 0.47 s and 1.06 s. The leader went on voting until after 0.7 s, and the check took that for proof that the shard was led after the first restart.
The nodes once reasoned so too, and [sold a seat twice](../bugs/late-word-clears-a-restored-group.md): a leader that was deposed, in a term that old disks have forgotten, votes just the same. So this wait is a cost of that fix, which the check had not followed. The manual now says "a leader that a majority followed", where it said "a leader".

The check now notes when followers' answers reach a running leader. If the last vote is more than a heartbeat, 50 ms, later than the last answers of a majority, it goes by those answers. Otherwise it goes by the vote, as before.

**A machine that came back (5000002000634).** The shard lost its leader at about 1 s. Two of five coordinators restarted afterwards. A third was replaced by a copy at 1.93 s, and the original came back at 2.53 s, having forgotten all that the copy did. The check saw only that the original's process had run since the beginning. Its return now counts as a restart. Seed 2000206 of `storm` failed in the same way.

**Is it as strict?** It excuses these two kinds of wait, and no others. It still asks no node whether it should wait, and it changes no schedule. `false_excuses::nor_one_that_restarted_while_the_shards_leader_still_had_its_followers` shows that a leader's being cut off does not make earlier restarts count. No script bounds the second excuse.

**Review.** Read and approved by a developer who did not write it, and who traced seed 2000206 to the second cause, but did not trace 2000573. Both excuses rest on faults and delivered messages, not on what a waiting node says.
