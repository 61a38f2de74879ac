# Admission: a window for each group, and the crowd in the clients

**Problem.** [The first design](#the-first-design-one-window-and-ids-ranked-by-date) had one window for a whole decision group, of what got decided in
200 ms, and ranked ids by their dates. That went wrong in four ways.

- An attempt that waited for an absent shard was excused from the window, by a sweep over all attempts. So
  nothing bounded those: a shard without a majority collected 90,000 transactions in doubt.
- A leader whose round trips grew to 90 ms took that for overload, and a fifth of all buyers gave up.
- For 10 s after an overload, old ids got a sixty-fourth of the window. That starved a backlog, and every
  application that makes its id with the basket, as the guide advises.
- Telling an outage from an overload took a list of special cases.

**Decision.** The server does flow control and nothing else. It keeps a window and a lane for each shard, for
the catalog and for its own log, first come, first served. Ranking a crowd is the client's job, because only the
client can hold one for free, and only it knows how long a call has really waited.

## In the decision leader

A window counts what has been sent *beyond the latest thing answered*, like TCP's forward acknowledgment.
If a later branch has been answered, the earlier ones are not waiting for the shard's capacity, so there is
nothing to excuse and nothing to sweep. A closed window lets one probe through every 100 ms, in case all its
answers were lost.

| option | what happened |
|---|---|
| A target of the shortest round trip plus an allowance | Not built. The shortest goes stale exactly when a link slows down, and four decision groups that each relearn it from the others' queue would push each other up. |
| Fixed windows: 8,192, and 2,048 for a shard (`dfe28b2`) | They measure no time, so distance cannot fool them. But a window is then seconds of work on a slow machine. On `small`, on a host that gave the busiest thread 0.3 of a core, an offer of 50,000 a second bought 833, and 4,298 attempts timed out. |
| **Windows that double while answers are timely, and halve while they are late** (`f803df4`) | Timely is a constant, 250 ms for each round trip, so only a link slower than that is mistaken for overload. |

The two that were built were also run through the simulator's `rush` story, which is deterministic: seeds 0 to 99
and 34 more with five replicas, on machines up to 128 times slower than real ones.

| | runs that failed, of 134 |
|---|--:|
| fixed windows | 21 |
| windows that follow the answers | 19 |
| and [entries that keep pace with the load](a-coordinators-turns.md) | 13 |

So the simulator hardly tells the two apart, and the run on real processes was too noisy to repeat. The case for
the second rests on the argument above, and on a model in `crates/coordinator/src/decision/leader/admission/tests.rs`. There a
shard that answers 1,000 branches a second is kept busy and nobody waits a second, where 2,048 would take two.

**Wrong guess.** We first let a lane hold a burst whenever its first had waited under 100 ms. A lane that had been
cut short then looked like a new burst, and filled again. It now stays short until it has been empty.

## In the client

This gate has since been replaced by [a window that the coordinator names](a-window-for-each-client.md).

The gate has two lanes. *Newcomers* are limited only by an `OVERLOADED`, or by answers that all take over
600 ms. Whoever does not get through joins the *backlog*, unencoded, and an id that is committed again keeps its place.
Once that has happened, and until a second has passed without it, newcomers are also limited to what is answered within twice the usual time
and 40 ms. A call that is under 500 ms old may still take a newcomer's place that comes free.

The backlog leaves oldest first, and has three speeds:

| answers take | the backlog gets | why |
|---|---|---|
| up to twice the usual time and 10 ms | a window that keeps growing, unless a newcomer was turned away in the last second | There is capacity to spare. At the peak's usual 8.5 ms that is 27 ms, which should leave the p99 near its goal of 50. |
| up to twice the usual time and 40 ms, on average | at least 0.6 of what newcomers have out | After 6 s without service, that serves everybody within the 10 s that buyers wait. |
| longer | at least 0.2, or no share while newcomers are being limited | The cluster is saturated. With 0.6 here too, newcomers in the model still waited 103 ms a second after a surge. |

These constants come from that arithmetic, from the model in `crates/client/src/gate/pace.rs`, and from [the runs below](#measured-in-a-surge).

One run without a majority in one shard for 10 s (`medium`, a tenth of the peak, 38% of the cores lost, and a p99 of
about a second before the fault) did not jam: no lock was older than 4.3 s, and the backlog shrank by about 0.8 s in
every second. But newcomers were still waiting in it 19 s after the restart. We infer that the usual time was so long that the
backlog kept growing at their expense, and added the exception in the table's first line.

**The price.** Where the spare capacity is less than a quarter of the load, a backlog keeps the cluster saturated until
it is served or gives up, and newcomers wait with it. The first design would have starved it instead. Clients in other
languages have no gate: their repeats compete with new calls, and are shed at random.

## Measured in a surge

**The surge's goal is missed.** These are single runs on `brambleway`, of `surge.toml` with 3 million accounts and its phases cut to 4, 6, 8, 5 and 12 s.
The variants were throwaway patches to the constants and rules in `pace.rs`, so none can be run again. They were also tuned against
a load generator that was starving the servers: see [below](#the-surge-again-and-a-design-that-lost). The host took 3 to 14% of the cores, so small differences mean nothing.

| newcomers are limited at | the backlog's share | host | bought/s in the surge | last phase: p50, ms | gave up | elections |
|---|---|--:|--:|--:|--:|--:|
| 600 ms, our first guess | 0.25 to 0.6 | 14% | 67,000 | 1,498 | 244,832 | 1 |
| twice the usual and 200 ms | for 2 s | 3% | 110,000 | 276 | 41,705 | 2 |
| and 100 ms | for 3 s | 6% | 116,000 | 295 | 19,082 | 1 |
| and 100 ms | none | 10% | 92,000 | 153 | 40,939 | 1 |
| and 40 ms | for 3 s | 4% | 133,000 | 188 | 2 | 0 |
| and 40 ms | none | 6% | 108,000 | 48 | 1,120 | 0 |
| 600 ms and then 40, and young calls first | 0.2 to 0.6 | 3% | 135,000 | 51 | 0 | 1 |
| the same | none | 3% | 136,000 | 23 | 0 | 0 |
| the last but one, against `b30e4a1`'s nodes | 0.2 to 0.6 | 4% | 94,000 | 42 | 6,475 | 0 |

The design that we kept, in `deac78f`, is none of these nine. It limits newcomers at 600 ms and then 40, with young calls first, and gives the
backlog a share between those of the two such variants. The variant with 600 ms alone also failed its audit: with no fault, a lock was held for 7.5 s.

**Wrong guess.** We concluded from these runs that a queue of 600 ms costs about half of the capacity. Later measurements contradict
the idea that a queue costs capacity: with 180 ms of queue, `00268e9` committed 168,000 a second on 23 cores, at 116 µs of CPU each against 195 at rest, because
batches grow. The capacity had gone to the load generator.

**At full size it went worse**, in the one run that we made of `deac78f`: 68,000 a second in the surge, and 35,731 gave up in the last phase, with no election.
The generator ran 1.5 s late. In the shorter runs it took 7 to 10 of the 32 cores during and after the surge, about half of them for a million waiting buyers who ask again every second. Its lateness looks to
the client like a slow cluster. So we do not know what the servers would do with the load on other machines.

**A likely second cause, not yet tested.** A read has no id. One that times out in the backlog and is repeated comes back as a newcomer, so a crowd of
readers never yields to fresh ones. In [the search](searching-for-collapses.md), slow reads are the commonest reason for a late recovery.

## The surge again, and a design that lost

An outside review measured `00268e9` on one machine of 32 cores. Most of its runs skipped the audit, and its patches are not in this
repository. The host's speed drifted by up to 40%, so only neighbouring runs can be compared.

**The servers had not collapsed. The generator had taken their cores.** A surge left up to a million buyers waiting, and each woke every second to ask again.
None of that reached the network, but it grew the generator from 3 cores to 10 or 11, at a higher priority than the stores. Capacity then fell to
the rate at which buyers still arrived, so the crowd stayed until it gave up.

| full size, in turns on a fast host | commits a second in the surge, and after | the generator's cores | last phase: p99 bought, ms |
|---|--:|--:|--:|
| The generator confined to 9 cores of its own | 168,000, 141,000 | 5.4, 5.6 | 44 |
| As it was | 129,000, 116,000 | 6.6, 7.6 | 86 |
| A buyer does not ask again while the client still holds its call | 159,000, 147,000 | 5.2, 4.0 | 69 |

On a slow host, as it was, 56,326 and 50,638 buyers gave up after the surge. With the load on other machines, the same servers sold 187,000 a second.

The review also built a new design: one limit on a coordinator's commits and reads, which followed their latency (a target of twice the
usual time and 30 ms), a short queue before it, and a window for each client that the coordinator named. That would have removed the client's
346 lines and 14 constants of pacing. It lost. *Hard seeds* are 14 workloads from [the search](searching-for-collapses.md).

| variant | what happened |
|---|---|
| A short queue, and a client window that follows `OVERLOADED` (two rules tried) | Sheds come in bursts. Windows swung between 4 and 2,000, and clients starved each other. All 14 hard seeds failed. |
| The coordinator names the window | Steadier: 6 of the 14 passed, against 3 for `00268e9`. This is the one idea worth keeping. |
| The limit that follows latency | **It mistakes a slow disk for overload.** With fsync at a p99 of 31 to 164 ms, it held the cluster to 76,000 a second with up to 10 cores idle. It also gives up large batches: 114,000 against 150,000, though on a slower host. |
| Serving the backlog newest first, with longer pauses | In a 10 s outage of one shard, 14,926 buyers gave up, against 7,222. |
| Twice the window for newcomers; a target of 20 ms; a harsher penalty for late answers | No better. |
| `SCHED_IDLE` for flushes and merges | No gain, and 10 elections. |

So a window should come from what admission already counts, or from the node's wait for a core, and never from a tight target for latency.

**Clients with no gate remained an open problem.** With the gate off, neither `00268e9` nor the new design had recovered 17 s after a short
surge, and on `00268e9` 241,865 buyers gave up. The generator then used 11 cores, so one machine cannot judge it.

## The first design: one window, and ids ranked by date

*This design has been replaced by the one above. This section describes it as it was.*

**Problem.** Offered twice the peak, the untuned `medium` cluster committed 19,000 a second. Tens of
thousands of attempts were out at the shards, votes took over a second, attempts timed out and
started again, and the work done on them was wasted.

**Options.**

1. *A fixed bound on transactions in flight.* Any bound large enough to ride out an election is far
   too large for a standing overload.
2. *A window of attempts, and shedding by the queue's age alone.* By the time the head is old,
   the tail is three times as far away. At 1.5 s, 35,000 attempts in one run ran out of time.
3. *A window of what gets decided in 120 ms, a short queue, and clients that send little more than is
   answered.* It kept committing, but did not recover. Buyers ask again every second for ten, so an
   overload leaves a crowd twenty times the capacity, and newcomers stood in it. And a busy host that
   makes a commit take over 120 ms shrinks the window to its floor: we think that ruined one run at peak.
4. *The same with 200 ms, and fresh ids first.* This is what is there.

**How it works.** A burst may queue for eight windows or 1.5 s, in order, and nobody is turned away.
Beyond that it is an overload: the queue is kept to one window, and until 10 s after the last refusal,
ids older than half a second get a sixty-fourth of the window. That is 3 ms of work, so they use spare
capacity without making fresh ids wait, and no threshold has to suit both a fast and a slow network.
The client keeps a throttle for each kind, and ends the surplus before it is built or encoded.

[An outage is treated differently](#the-first-design-after-an-outage).

An attempt that waits for an absent shard or a contended key takes no place in the window, or one of
those would shut everybody out.

**Measured.** `small` on three cores, the generator on others, `peak.toml`'s mix: 72,000 buyers a
second for 15 s, and then 8,000. One run each, while the machine had other work.

| | bought/s meanwhile | p99 in each second after it, ms | generator late, p99 | servers' memory |
|---|--:|---|--:|--:|
| option 3 | 17,000-23,000 | gave up, gave up, 8,562, 8,005 … 1,010, and 33 in the twelfth | 1,058 ms | 2.3 GB |
| option 4 | 19,000-24,000 | 223, 38, 43, 37, 34, 38 | 23 ms | 2.3 GB |

At peak on `brambleway`, killing a decision leader, pausing another and pausing the catalog's shed
nothing, and the longest wait was 1.6 s.

**The price.** After an overload, those who have waited longest are served last, and more of them give
up than would have to: under option 3 the crowd was served at 18,000 a second, and now at about 4,000.
A client whose clock is more than half a second behind counts as one of them. Reads are not shed in
favour of commits.

**Wrong guesses.**

- We expected turning a request away to be nearly free. Its decoding and planning come first.
- We first ended an overload after half a second without a refusal. Throttled clients cause such gaps,
  so it kept turning back into a burst, with a long queue.
- A turn took only 512 requests ([why](runs/real-networks.md)). That puts the queue in front of the node,
  where nobody is told and nothing is ranked. It now takes 4,096. After 10 s without a majority at
  30,000 a second, waits were usual again 6.5 s after the restart.

### Three times its capacity

`small` on three cores of a virtual machine, and the generator on the other five. A machine's *best* is the highest
step of 3 s, each a tenth above the last, that it carried: 28,000 to 56,000 bought a second, on six noisy machines.
Then it was offered a multiple of that for 20 s. The rate counts those who came in the fourth to the tenth second.

| offered | runs | rate as a share of the best: median (range) | a second under 50 ms, within 5 s of the end |
|---|--:|--:|--:|
| 1.1 times | 10 | 103% (71 to 108) | 10 runs |
| 3 times the buyers, and the reads of its best | 10 | 95% (80 to 120) | 9 runs |
| 3 times both | 15 | **87%** (75 to 104) | 13 runs |

So the goal of 90% is met only if the reads do not triple too. They are not shed, and we infer that they take
the missing tenth. The servers held at most 2.3 GB, and a request that was turned
away heard so within 141 ms. Until the crowd has left, the p99 stays at 30 to 50 ms, with single seconds above.

**A collapse that this found.** On the fastest machine, commits all but stopped for 8 s in the middle of an overload:
5 a second, after 60,000. Checkpoints run at a low priority and rest after each slow write, so on cores
that were never idle they starved. The orders' table grew overfull, and 345,000 attempts were refused as busy. Now a
checkpoint that finds twice its share in memory is *urgent*, and so are those that follow it closely. On that
machine, one run each: 199,058 busy and 5 elections before, 8 and none after.

## The first design after an outage

*The first two remedies have been replaced by the design at the top of this page. This section describes them as they were.*

**Problem.** After a power cut of every machine for 2 s at peak, 214,176 buyers gave up, though fresh
ones were served as usual within 5 s. Resent requests brought 390 MB a second into one machine, and in
a noisy run an outcome took 4.1 s of the five that are promised.

There were three causes.

1. **An outage was taken for an [overload](#the-first-design-one-window-and-ids-ranked-by-date).** Both fill the queue, and for the next 10 s old ids got a
   sixty-fourth of the window.
2. **Clients sent their whole backlog**: every waiting commit, at each change of route, and each buyer's
   repeat of it every second. Now an old or resent commit needs credit, of which an answer earns two. So the
   backlog waits in the client, and leaves as fast as the cluster works.
3. **Every group waited out an election timeout**, for a leader that could not exist. A random replica won,
   so over half of the groups changed leader again 2 s later, each with a takeover. Now a replica that finds its
   disk up to date, and has no leader, stands early, and the preferred leader at once.

### How much room for old ids

| | gave up in one cut, about | p99 in the fifth second after a real overload |
|---|--:|--:|
| A sixty-fourth of the window | 75,000 | 39 ms |
| Whatever keeps a decision within twice its time without them (`99fdf09`) | none | 283 ms |
| The same, within 1.5 times | not run | 112 ms |
| All spare room until 4 s after the last refusal | none | 167 ms |
| **All spare room for 10 s after an outage, and otherwise a sixty-fourth** | none | as in the first line |

The cuts are one each, at peak on twelve machines, with the other two changes made. The overloads are medians
of 13 runs, as in [the section before](#three-times-its-capacity).

**Wrong guess.** Following delay looked like one rule for both cases. But after an overload the crowd outlasts any
allowance, so the wait stays at its target for nine seconds, and a mean that is doubled has a p99
of seven times as much. The two cases differ only in their history, so the leader now looks at that: it is
an outage if the leader is new, or if half a window of attempts have been out for 600 ms.

An earlier try, a quarter of the window for a new leader's first 10 s, was run only on hosts with nothing to spare, and proved nothing.

### Measured

`brambleway` on twelve virtual machines of 8 cores, at 81,000 bought a second. Every node was killed, lost its
witness and its page cache, and was started 2 s later. Each run had two such cuts, and the runs took turns.

| | before (`bfbbf96`) | after |
|---|--:|--:|
| Gave up, in each run | 280,977 and 85,205 | 0 and 0 |
| First commit after the start | 1.3 to 1.7 s | 0.8 to 0.9 s |
| Longest wait for an outcome, from the start | 1.3 to 1.6 s | 1.0 to 1.2 s |
| Elections won in 55 groups | 85 to 93 | 55 or 56 |
| Most MB a second into one machine | 205 to 239 | 95 to 106 |

These hosts were quiet. [many-machines.md](runs/many-machines.md) has real power cuts, on noisier ones.

**The price.** While a backlog is worked off, fresh buyers wait a few hundred milliseconds. An overload within
10 s of an election or a stall is treated likewise. Which old id gets a place is still chance, not age.
