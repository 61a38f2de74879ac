# A leader whose every read was a little slow kept its group

**How it showed.** In the simulator's `cold` seeds 158090501871 and 312148149346, a leader's disk took 112 and 118 ms for each read, and its followers were well. An outcome came 4.9 s late in one, and a commit 2.1 s late in the other.
A lookup needs several reads, so requests timed out and began again.

**Cause.** [A leader's reads](stalled-reads-keep-leader.md) were sampled five times a second, and counted only if one had waited for 100 ms by then. A read of 112 ms is almost never caught so late.

**Fix** (`crates/replica/src/replica/fetches.rs`). While its requests wait for the disk, a leader counts at least what its last fetch waited, as its followers already did. And a wait counts from 50 ms.

**Tests.** `cold::a_leader_whose_every_read_is_a_little_slow_hands_over`, and both seeds.

**Cost.** A leader on a busy disk hands over sooner, at most once for each member in 30 s. Waits are counted in ticks of 25 ms, so reads of under about 80 ms still move nobody.

**Who tried to break it.** An independent check read it, and ran 25 simulated mixes of cuts and sick disks. It found nothing, and did not try real disks.
