# A returning replica stopped a shard that had lost nothing

**Fixed.** It came with [refounding after a power cut](twelve-wait-for-a-dead-machine.md), and was in no release. **Found** by an independent check of that change.

**How it showed.** A replica with an entry that the others lacked was away during an ordinary refounding, and then during a power cut. When it returned, the shard stopped with two histories, though no sale was missing.

**Cause.** The two histories were judged by the ages of their latest eras, and not by the era at which they had parted.

**Fix.** A replica gives way as before if the other history has a later era of its own age. That founder had the feeds' proof.

**Tests.** `power_cuts::a_replica_that_was_overruled_before_the_power_cut_stops_nothing`, and [`returning-replica-stops-a-sound-shard.py`](../../testing/defects/returning-replica-stops-a-sound-shard.py).
