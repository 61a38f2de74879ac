# Undo: drop an intent, write nothing back

**Problem.** An abort must be quick, and must never harm a write that another transaction committed.

**Options.** Only the last was built, so there are no figures for the others.

1. *Write in place, and restore a before-image.* This is the clobbering that the requirements describe.
   Comparing values first misses a change and its reversal, and cannot work for a counter that others
   have added to.
2. *The same, with the owner's name in the row.* Safe, but each abort is a logged write, rows double in
   size, and a counter can still have only one undecided writer.
3. *Keep the effects beside the data until the decision.* An intent is a list of effects under an
   attempt's name. The list is its own undo: release each one.

**Why the last won.** Clobbering is impossible rather than guarded against, because committed data is
only ever written by applying a commit. An intent is only in the leader's memory, so an abort touches no disk at the shard. It
may be repeated, and is sent before its
own outcome is logged. The price is that readers must wait for undecided intents, which
[ordering.md](ordering.md) keeps short. Option 1 lives on as a planted bug, which the simulator catches.

**Late and repeated requests.** A stage request can arrive after its abort, or again after its commit.
Durable abort markers would need collecting. Instead a request is valid in one term of the shard, so
the leader can remember in memory which attempts it has closed, and every message carries a floor
below which all are over.

**Measured** while shards still logged their intents. From the coordinator's learning of an abort until it hears that the keys are free, which
includes the reply's trip: p99 0.7 ms at 1,000 checkouts a second on 12 processes, and 8 to 10 ms at
peak on 162 processes on one machine, where the target was 5. There, aborts skip the coordinator's
batching, but a shard takes a turn only every 3 ms and may then wait for a core.
