# The deadline fell between two bids

Seed 5153753466167 of `slog` failed on `72ddcd81`: "no new transaction has committed".

A shard had two rebooted replicas and a harmed one. Its leader was last heard at 2.8 s, and five of the six coordinators had restarted since. All 777 answers to its bids up to 20 s refused to speak for it.
That is the last row of [what still waits](../../docs/recovery.md#shards-that-refound-themselves), and needs a `vouch`.

**Why the check was wrong.** It excuses that wait, but knew it only by a bid that was under way at the deadline. One began at 13.0 s, just as the harmed replica found damage and restarted.
Nobody goes on bidding beside a peer that has not reported, and a peer first reports 1.5 s after its start. So there was no bid from 13.4 s to 14.5 s. The deadline was at 14.43 s.

**The change.** A shard is excused for the moment if no poll has seen it with a leader, it has none now, and one of its nodes started within the last 2 s.
Once those 2 s are over, it must be waiting for an operator by the old rule. Otherwise the run fails, also if the shard serves by then.

**Is it as strict?** The rule is the same, and is applied later for such a shard. So it would also accept one that was merely late at the deadline, and came to need an operator just afterwards.
Every run with such a shard used to fail, and no node is asked anything to find one, so no other run changes. On the nodes of `72ddcd81` the seed passes with it, and `storm` 653759365263 still fails.

**An independent check** read the change, and replayed nothing. The old check was wrong, and the documents state that wait. No run can pass without the later proof.
It is **a little looser**: such a shard is judged up to 2 s late, whatever made its node restart, and the new transaction is excused with it.
The old rule takes any bid that awaits a group as proof, without asking why. So neither check tells a rightful refusal from a needless one, such as [that of the `storm` seed](../bugs/restarts-are-noticed-late.md). Only scripts do.
