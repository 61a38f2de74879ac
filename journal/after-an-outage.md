# After an outage

*The first two remedies have been [replaced](admission.md). The page describes them as they were.*

**Problem.** After a power cut of every machine for 2 s at peak, 214,176 buyers gave up, though fresh
ones were served as usual within 5 s. Resent requests brought 390 MB a second into one machine, and in
a noisy run an outcome took 4.1 s of the five that are promised.

There were three causes.

1. **An outage was taken for an [overload](overload.md).** Both fill the queue, and for the next 10 s old ids got a
   sixty-fourth of the window.
2. **Clients sent their whole backlog**: every waiting commit, at each change of route, and each buyer's
   repeat of it every second. Now an old or resent commit needs credit, of which an answer earns two. So the
   backlog waits in the client, and leaves as fast as the cluster works.
3. **Every group waited out an election timeout**, for a leader that could not exist. A random replica won,
   so over half of the groups changed leader again 2 s later, each with a takeover. Now a replica that finds its
   disk up to date, and has no leader, stands early, and the preferred leader at once.

## How much room for old ids

| | gave up in one cut, about | p99 in the fifth second after a real overload |
|---|--:|--:|
| A sixty-fourth of the window | 75,000 | 39 ms |
| Whatever keeps a decision within twice its time without them (`99fdf09`) | none | 283 ms |
| The same, within 1.5 times | not run | 112 ms |
| All spare room until 4 s after the last refusal | none | 167 ms |
| **All spare room for 10 s after an outage, and otherwise a sixty-fourth** | none | as in the first line |

The cuts are one each, at peak on twelve machines, with the other two changes made. The overloads are medians
of 13 runs, as in [overload.md](overload.md#three-times-its-capacity).

**Wrong guess.** Following delay looked like one rule for both cases. But after an overload the crowd outlasts any
allowance, so the wait stays at its target for nine seconds, and a mean that is doubled has a p99
of seven times as much. The two cases differ only in their history, so the leader now looks at that: it is
an outage if the leader is new, or if half a window of attempts have been out for 600 ms.

An earlier try, a quarter of the window for a new leader's first 10 s, was run only on hosts with nothing to spare, and proved nothing.

## Measured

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
