# A coordinator that was cut off from one shard's leader could not read that shard

**How it showed.** Reads of that shard timed out at that coordinator for as long as the link was cut, unless the shard changed its leader. It is what remained of [nobody-relays](nobody-relays.md).

**Cause.** Detours are found from the reminders that coordinators exchange, and store nodes send none.

**Fix.** A gateway whose read is late already asks who leads the shard. Once three such questions have gone unanswered, it sends that shard's reads to the other coordinators within its reach, in turn. They pass each on, and one answer to it back.
The gateway goes on asking, and the leader's first answer ends the detour. The read keeps its timestamp and its fence, so it is as safe as any other.

A slow read causes no detour, since the questions do not queue behind reads. The leader knows a read by its gateway and number, so it does it once whichever way it comes.

**Tests.** `detours::a_coordinator_that_is_cut_from_a_shards_leader_alone_can_read`, and the two after it.

**Cost.** The first read after a cut waits for up to 1.6 s, and later ones take one more hop. A helper that is cut off too costs a resend, 0.4 s. The peer protocol has two more messages.

**Checked.** An independent check had a store send answers of 19 MB that nobody had asked for. At first they were all passed on, and commits to other stores fell by three quarters. A helper now remembers what it has relayed, and the same attack then cost nothing.
A store that lies can still answer a real read with a large frame.
