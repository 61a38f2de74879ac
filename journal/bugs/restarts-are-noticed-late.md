# A decision leader noticed restarts late, and a shard waited

**Fixed.** It came with [the rule for restored groups](laggard-speaks-for-restored-groups.md), and was in no release. It gave no wrong answer.

**How it showed.** In seed 653759365263 of `storm`, on `72ddcd81`, two of three coordinators rebooted. 0.3 s later one replica of a shard died, and its leader rebooted. The shard waited for the dead one.

**Cause.** A coordinator speaks for a shard only if it has heard the shard's leader since it noticed a majority's restarts. It looked for restarts only when its group's leader announced itself, or when a founder asked.
One group had an election, so its leader announced itself at once, and that group spoke. The other's leader kept its term, and announced itself at 13.26 s and 13.76 s.
The reboots of 13.35 s were therefore dated 13.76 s, after the shard's leader had last spoken at 13.55 s.

**Fix.** A leader that serves looks every 25 ms. That is what its own announcement did, only sooner.

We did not have every replica look. A group that has been restored would then date its restarts before its roll call, and a word from the shard's leader would clear it.

**What remains.** The shard's leader must still answer after the restarts, and it is asked within 0.1 s. If it fails before that, the shard [waits](rebooted-replica-waits.md), as if all had gone down together.

**An independent check** read the fix, and found no new way to lose a commit: the look has the same guard as the announcement.
It has one older doubt, which it did not reproduce. A shard leader's word is dated when it arrives. So one that was delayed until after the restarts were noticed would clear them, also for a restored group. A shorter delay is now enough for that.

**Test.** `refounding::nor_do_those_that_it_has_outlasted_by_a_fifth_of_a_second`, which fails without the fix.
