# Serving a backlog

**Problem.** On separate machines at the peak of 81,000 a second, a stoppage of 5.5 s made 79,294 buyers give up, and a power cut 328,749. The backlogs were served at 94,000 to 150,000 a second,
by a cluster that did 187,000 in a surge. The Rust client had eight mechanisms for load, and [three of them](clearing-a-crowd.md) rested on a forecast of how long its crowd would last.

## Why a backlog was slower than a surge

A cluster's batches grow with the calls that are out, so what it serves depends on how long a queue it is allowed. Take a call to last 73 ms, and 1 ms more for each 256 that are out.
That fits both measured points: 81,000 a second at 107 ms, and 187,000 at about 270. It gives the rest, by calculation and not by a trace of those runs:

| what bounds the calls that are out | in ms | served a second |
|---|--:|--:|
| A surge: new calls fill the window | 250 to 270 | 181,000 to 187,000 |
| The pace, for 3 s after the backlog's peak | 232 | 175,000 |
| The pace from then on | 137 | **120,000** |
| A window that the coordinator has halved for excess | 125 | **106,000** |
| A crowd that is taken for hopeless | about 110 | **little over what comes** |

The excess came from the client too. It stopped counting a call after 500 ms, so a stoppage of 5.5 s sent eleven windows. And a standing crowd went oldest first until 750 ms before its timeouts,
so where buyers leave a little sooner than that, the spare capacity went to commits that nobody heard of.

## Decision

The client forecasts nothing. `crates/client/src/backlog.rs` has the order, and `flights.rs` the count.

1. **The call with least time left goes first.** New calls overtake only a crowd that formed while calls were being served. Those who waited through a stoppage keep their turn.
2. **A call in the last fifth of its timeout goes last.** It is not dropped.
3. **Old commits may fill two fifths of the window, and beyond that be twice the new calls.** So they fill it whenever new calls use a third of the capacity.
4. **A call counts until a later one has been served,** and for 500 ms at least. One stops counting in each sweep anyway, as a probe.
5. **New ids go where they would wait least** in the client, and then to the group with fewest calls.
6. Calls that were turned away come back at the rate of the window's *room*, and no longer of all of it.

Rescue, hopelessness, the estimate of a call's usual time, the spill over further groups and the resting of slow groups are deleted. [Resting](pacing-by-distance-and-cores.md) only changed which groups were open, and now all are.

### Oldest or newest first

With a capacity of *C* times the load, after a stoppage of 5.5 s:

| order | longest wait | newcomers wait in the client for |
|---|---|---|
| Oldest first | 5.5 s | 5.5 / (*C* − 1) s, which is 11 s at 1.5 |
| New calls first, then the oldest | 5.5 / (*C* − 1) s: buyers give up under 1.55 | No time |
| Newest first | 5.5 + 5.5 / (*C* − 1) s: buyers give up under 2.2 | No time |
| **The stoppage's own first, then new calls** | 5.5 / *C* / (*C* − 1) s, which is 7.3 s at 1.5 | 5.5 / *C* s, which is 3.7 s at 1.5 |

The last has one victim: a buyer who has waited through the stoppage and must call again, after a read or an abort. As a newcomer, that buyer would wait 9.2 s in all at 1.5.
The client cannot know such a call, except by its timeout. So the order is by time left, and the benchmark now gives each call what its buyer has left, and the same second more as before. First calls have 11 s, as they had.
