# A shard's leader that goes back by a moment forgets a vote

Open. No fix has been tried. It takes only one machine, but a snapshot that is resumed within half a second. It has been seen only in the simulator.

**How it shows.** A shard's leader votes for a sale, which is committed and acknowledged. Before the outcome reaches it, it is resumed from a snapshot of its memory
from before the vote, 100 ms earlier. It hears no follower for 150 ms, and the outcome is still delayed. It then votes for a second sale of the same seat, which commits too.
Without the resumption, the second sale does not commit.

**Cause.** A vote is only in the leader's memory, so no log or mark has moved. The [remaining evidence](resumed-snapshot.md) is the count of ticks that its followers echo, and by the time
that it hears them it has counted past that again. They confirm it in its old term, so the votes that it deferred go ahead, without the lock of the first.

**The fix left to try.** Do not let it make up the ticks: while it waits to be confirmed after a new connection, compare echoes with its count at that connection, and have followers say
what they had heard before it. Or have it take a new term whenever it may have been resumed, since a new leader fences off the old votes and reads the feeds. That costs an election each time.

Until then, never resume a machine's memory. Boot from its disk.

Expected to fail: `gone_back::a_shards_leader_that_is_resumed_just_after_a_vote_does_not_sell_the_seat_again`.
