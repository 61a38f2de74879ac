# A shut window probes its group

**Problem.** [Admission](admission.md) throttled a healthy, idle shard to ten transactions a second. An independent attack found two ways.

- A reply was counted only if its attempt was still under way. With the orders store 5 ms further away than payments, a payer with no
  money ended every attempt before orders had voted, so orders' window filled. On loopback the votes came in time.
- A shut window let one transaction through every 100 ms, as its probe. After an outage of payments, a crowd that asked for sold
  seats supplied every probe, and the seats store refused each before anything was sent to payments.

Both have one cause. The window was right only if the commit path told it of every answer, and if clients' transactions got as far as the shard.

**Decision** (`a381c6d`). A window holds attempts by their sequence numbers, so any reply can be counted, and the commit path keeps
no marks. A window that is shut and hears nothing for 100 ms sends a message of its own: to the shard's leader, to the catalog for a
timestamp, or through the decision group's own log. The answer clears the window, and counts as a late one. So a mistake in the
accounts now costs 100 ms and a round trip, and no transaction takes keys in order to probe a shard that is away.

| option | why not |
|---|---|
| Forget a branch when its attempt ends | A shard that is overloaded would get unbounded work from attempts that another shard refuses. |
| Forget what was sent more than a second ago | Each time the window emptied, its whole lane would begin, and take seats for a store that is still away. |
| Charge all of a transaction's windows when it is admitted | Attempts that wait for a slow first shard would shut the window of an idle second one. |
| Use the surveys that shards get anyway as answers | They overtake the shard's run queue, every 60 ms, so an overloaded shard would look idle. A probe does too, but is sent only after silence. |

None of these was built: the reasons are arguments, not measurements.

On real processes, on a crowded machine, once each: beside 4,365 refused checkouts another order waited at most 0.07 s (0.06 s in the control),
and five seconds after the outage a payment took under 0.05 s. Nothing was shed in either.

## Making the mistake hard to miss

It gave no wrong answer, and missed no deadline of the simulator's, whose links were all alike. Two things have changed there.

- In half of the seeds, some nodes and shards are further away than the rest, for the whole run.
- A run fails if work is held for something that is idle (`testing/sim/src/cluster/idleness.rs`). That is judged from the messages
  on the wire and the state of the machines, and not from admission's own accounts.

With the coordinator of `00268e9` put back, that check failed 19 of 200 storms. The planted bugs `idle-shard-throttled`,
`probe-never-reaches-its-shard` and `waiters-for-room-not-woken` hold it to its three rules.

Its first large batch, 15,999 runs on `808bdf1`, had five failures, three of them from this check. In the three that we traced, a merge waited behind
a queue of file removals while the log stood idle. `3b03cca` fixed that.

**What it cannot see.** It looks every 400 ms. It judges a shard's waiting requests only while the shard has no key held at all, so it would
miss a waiter that is forgotten beside busy keys. And it sees work that is held, not each request that is shed: a shard that
refused a branch at once, for no good reason, would pass.
