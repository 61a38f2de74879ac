# Bundles for the slowest follower

**Problem.** At the peak, decision groups made about 4,800 syncs a second, for 960 entries. A sync cost its thread 150 µs. For each entry a follower also woke three times:
for the entry, for the leader's round, and for its own sync. That is about 16 µs a checkout that does not depend on the entries' size.

| option | verdict |
|---|---|
| Entries go at once only to a majority | It saves twice as much. But each commit waits for the slowest of three disks, and for a whole tick if one stalls. |
| **All but the slowest follower get them at once** | Chosen. Any one of the other three may stall, and nobody waits. |
| The leader's round goes only to followers that have acknowledged | It adds a round trip whenever the followers are not a majority at once, as across zones. |
| The leader's round is put off by a timer | [It lost before](small-savings.md). |

**Why it is safe.** The leader holds whole envelopes, in order, for 25 ms at most. The network may do the same, so no rule about old or lost disks can tell.
Every follower still logs every body, so an archive or a feed's reader may ask any of them. A leader that steps down drops what it holds.

**Who is slowest.** For four ticks in every eighty nothing is held, and the leader counts whom each commit went without. So a distant follower is chosen before a near one.
It holds nothing while there are fewer than three entries in a tick, or while another follower is a tick behind. It never picks the follower that would stand first after its own death:
with a shorter log that one would lose, and the election would take 50 ms longer.

**Gain.** Calculated: a fifth of the followers' fixed cost, or 3 to 4 µs. In the simulator the chosen follower makes under half of the leader's syncs
(`testing/sim/tests/scripted/bundles.rs`). It was not timed by itself.

**Price.** A commit waits for the second of three followers, where it waited for the second of four.
