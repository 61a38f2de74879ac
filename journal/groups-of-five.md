# Groups of five, and how one of them rejoins

**Problem.** With twelve coordinators in groups of three, 12 of the 66 pairs stop a group, though ten of twelve is "a majority".
Groups of five survive any pair. But a rebooted replica used to ask *all* the others before it voted again, and with that
rule one absent machine would still keep every rebooted one waiting.

**Decision.** `--coordinator-replicas 5`, chosen when a cluster is made. A replica that doubts its disk goes on after three verified answers
of four, or after all four. At first any three counted, which [lost commits](bugs/two-old-disks-of-five.md). Each replica numbers the rejoining lives that it has answered, and a higher number on any message makes the receiver
forget what the others have told it: `crates/replica/src/guard/hearsay.rs` has the argument.

## The rule

| rule | verdict |
|---|---|
| All four answer | Safe, and no better than three replicas after a power cut that one machine does not survive. |
| Two answer | Loses a commit that is on the two who are away. Planted as `rejoin-on-two-answers`. So a reboot while two are away must wait. |
| Three answer, and nothing else | The fourth may still count a vote or an acknowledgment from the previous life. Planted as `rejoin-unknown-to-the-fourth`: a candidate wins with two votes that anybody remembers. |
| Three answer. The rejoining replica picks a number for its life, and the others log it and pass it on (crash vectors) | Safe in an exhaustive model of one election. Not built. A replica with no disk must ask which number to take, and a life that dies half way can leave a higher number behind than its successor's, who is then ignored. |
| Three answer. **Those who answer** do the numbering | Chosen. Nobody has to agree on an order of lives, and nothing is logged. It was argued, scripted and simulated, and [modelled](old-disks.md) only later. |

The last works because the links already had a way to become deaf to every dead process: renaming one's own end. So the news
need not say *who* rejoined, or in which life. Its price is that one restart makes the others renew all their links, which is a round trip.

Two details decide it.

- An acknowledgment waits for its sync, and an answer can leave meanwhile. The number is therefore put on a message as it leaves, not as it is queued.
  A later rule [made that race impossible](corrected-checks/34-old-disks.md), so its script and its planted bug are gone.
- The number is lost in a restart. So the first message of a new life is news too. Planted as `news-lost-in-a-restart`.

## What five changed besides

Raft's check that a leader still has a majority counts heartbeats, which a follower on a stalled disk still answers. With three replicas
that is harmless. With five, a leader that heard only that follower and one other kept its group for ever and replicated nothing, while three
healthy replicas could reach each other. A simulator seed found it. [The placement policy](one-placement-policy.md) now counts the disks of the majority that a leader reaches.

At first a bad disk was promised for only one replica at a time, because a rebooted replica answered and nobody could tell if its disk was old. With verified answers
[two bad disks of five are survived](old-disks.md). The price is that after a power cut [four wait for the fifth](bugs/four-of-five-stuck.md), which is the wait that this design had set out to avoid.

## What it costs

One run of each on `medium`, at 4,900 checkouts a second, on a shared machine whose host took two fifths of its cores. At that rate batches are small, so
every figure is far above its value at peak, and latencies say nothing.

| | three | five |
|---|--:|--:|
| CPU time of all servers, for each checkout | 378 µs | 497 µs |
| Cores used by the coordinators | 1.09 | 1.59 |
| By the busiest of them | 0.16 | 0.20 |
| Bytes written, for each checkout | 7,600 | 10,400 |

At 800 a second, the catalog's leader and a decision leader were paused and then a shard's leader was killed, all three staying away together. Nobody gave up,
no second fell short of its rate, and the longest wait was 0.6 s. With three replicas and one decision group killed for 16 s, 34 buyers gave up,
and the rate was back in the next second, because new ids went to the other groups.

Five had not been measured at peak, so three stayed the default. It [has been since](runs/benchmarks.md#97ab23f-and-the-fixes-after-it), and `init` now chooses five where it can.
