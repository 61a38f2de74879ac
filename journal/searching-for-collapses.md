# Searching for collapses

**Problem.** Ledgerline was fast on the workloads that it was tuned for, and collapsed on three that somebody else
wrote. Each collapse had the same shape: some step grew with a backlog, a leader fell silent and was deposed, and its
successor inherited more work. The simulator charged nothing for work, so no seed could find one, and a list of
hand-written workloads only ever finds what its author suspects.

**Decision.** `cargo xtask search` draws workloads at random and runs each on real processes: a steady load, a burst far
beyond capacity, and the steady load again. A run fails on any election, on a failed audit, or if newcomers are not served
within 250 ms at p99 from five seconds after the burst. [The testing page](../docs/testing.md) says what is drawn.

## How it is built

**A seed gives an ordinary workload file**, and the search runs `ledgerline bench` on it and reads the report. So a failure
can be run again, edited and profiled with nothing special, and every run gets the whole audit.

**Small clusters, side by side.** A collapse is a matter of load against capacity, so four cores can be overloaded as well
as thirty-two, and eight runs then fit at once. A run takes 25 to 50 s, of which 15 are load. The price is that the
generator and all the replicas share those cores, which is harsher than any real deployment: in a burst the generator took
up to 1.8 of the four.

**Loads are shares of the cores, not rates.** A buyer with a 60 KB order who retries twice costs many times what a plain one
does, and a fixed range of rates would be no burst for one and no calm for the other. A rough model turns shares into rates:
100 µs for a checkout and 0.03 for each byte of its order, 30 µs for a read and 0.5 for each seat. These are estimates, not
measurements. The calm is sized as if every buyer came back as often as allowed, and the burst as if nobody did, so an
error in the model has to be large before it matters. The search reports how many bursts really overloaded the cluster.

**Interactive buyers are judged by how soon they hear `conflict`**, not by their whole wait. On a busy counter such a buyer
loses every time, on a perfectly healthy cluster.

## What it found

Seeds 1 to 12 on the nodes of `b30e4a1`, two at a time, on a machine with a load average of 20 to 35 from other work:

| seed | the sale | elections | recovered |
|--:|---|--:|---|
| 2 | seat maps of 1,444 seats, as many reads as buyers in the burst | 8 | never |
| 4 | two events, 16% interactive | 1 | in 8 s |
| 6 | blocks of 30 seats, 20% interactive, two retries | 2 | never |
| 10 | a counter that sells out, two retries | 0 | in 8 s |
| the other eight | | 0 | in 0 to 5 s |

The burst overloaded eleven of the twelve. Most of the elections that the logs explain were leaders handing over because they were
"short of CPU time", to followers on the same four cores.

The same seeds later, when the machine's host was withholding 42 to 55% of the cores, with the old and the new nodes running at
the same time under one build of the generator:

| nodes | runs with an election | elections | recovered in 5 s | audits failed |
|---|--:|--:|--:|--:|
| `b30e4a1` | 11 | 88 | 1 | 0 |
| `b888fb1`: bounded turns, new admission and placement | 2 | 5 | 0 | 0 |

With half their cores gone, and the generator taking half of the rest, the clusters had too little for most of the calm loads. So this says
something about elections, and little about recovery. The elections that remain were on shards, in runs where single turns took 0.6 to 1.6 s by
the clock and under 75 ms of CPU.

One difference is not the machine's. On seed 5, a sold-out counter with refunds, the old nodes recovered in 3 s and the new ones in 8.
The median was back within two seconds, but the p99 stayed at seconds. Each refund stops the counter's queue for two commits. We suspect that a
newcomer who is turned away in that moment waits in its client behind the whole burst, and have not proved it.

**Answers that nobody heard.** A buyer who has no answer asks again each second, and abandons the previous call. If that call had just
left the client's gate, its outcome was thrown away, and the commit was encoded and sent again. With answers taking most of a second, a buyer
could give up on a purchase that had long been made. Any application with a short timeout would do the same, so the fix is in the
client: the outcome goes to the next call with the same id and the same bytes. In a burst of 50,000 a second for 3 s on `small`, that answered 46,000
to 54,000 of 174,000 ids. Without it 26,000, 53,000 and 19,000 buyers gave up, and with it 32,000, 15,000 and none, in pairs run at the same
time with half the cores withheld. The count of spared commits is solid; the gain in purchases is within the noise.

## Two hundred runs, of which 53 failed

Seeds 1 to 200 on `deac78f`, once each. They ran on 20 virtual machines of eight cores, one run at a time on each, and
those machines were not equally fast. The host withheld at most 1% of the cores in 156 runs, and 11% in the worst. The burst
overloaded 191.

| outcome | runs | seeds |
|---|--:|---|
| passed | 147 | |
| a failed audit, or no report | 0 | |
| an election without a fault | 11 | 19, 28, 31, 67, 71, 77, 109, 145, 155, 182, 196 |
| no recovery within 5 s | 46 | 2, 4, 6, 14, 15, 22, 31, 36, 39, 42, 45, 46, 61, 75, 78, 80, 83, 101, 103, 104, 109, 113, 116, 117, 121, 124, 127, 129, 132, 139, 141, 145, 152, 155, 157, 159, 160, 165, 166, 172, 183, 184, 185, 187, 188, 191 |

Four runs failed in both ways. So no answer was wrong, but **the search does not pass**.

**What fails to recover is mostly the tail.** Of the 46, 16 recovered in 6 to 8 s, and 30 had not when the run ended, 9 s after the
burst. In 32 the median checkout took under 250 ms in each of the last four seconds, while in 30 the p99 of reads was still above a
second in one of them. On seed 83 the last second had a p99 of 70 ms for checkouts, and 2 s for reads. We suspect that a newcomer whom the
cluster turns away waits in its client's gate behind the whole crowd, and have not proved it. The generator, which holds that crowd,
took a median of 1.4 of the four cores after the burst in these runs.

**The elections did not feed on themselves.** No run had more than three, hand-backs included. In two runs a leader handed over to a follower
that seemed to do better, on the same four cores. In the other nine the logs show no such handover. The longest turns of the
eleven took 160 to 1,180 ms by the clock, and in nine of them under 100 ms of CPU, so we suspect leaders that were kept from a core for
longer than their followers wait.

An outside review later traced most of these failures to [the generator taking the servers' cores](admission.md#the-surge-again-and-a-design-that-lost).
In the four runs with an election that it examined, the generator had 1.9 to 2.5 of the four.

## A wrong guess

That cores of its own would shield a run from the rest of the machine. They do not shield it from the machine's host. While
other work kept all 32 virtual cores busy, the host withheld 25 to 40% of their time, a run got about two cores of its four, and 24
runs of 24 failed. So each run now reports the time stolen from it. That is for the reader, and excuses nothing.

## What a seed draws

| drawn | from |
|---|---|
| skew | over 1 to 300 events, over blocks and over payers, from none to nearly everybody on one |
| stock | seats or counters, in blocks of 8 to 1,500. The top event runs out during the run, and may be replaced |
| reads | none, or up to three seat maps for each buyer, and up to twelve in the burst |
| orders | about 500 bytes, or in one run of four up to 60 KB |
| buyers | up to 30% interactive, 80% colliding, 40% refunded and 30% short of funds; retries, duplicates and races |
| load | 3 s at 15 to 35% of what the cores should carry, 1.5 to 3.5 s at two to four times it, and 9 s as at first |
