# Explaining one transaction

## The problem

On call, nobody could tell afterwards why one checkout was slow or refused. Its lookup said `aborted: unavailable`, its id was in no log, and
the client's earlier tries had other ids. The histograms say that some votes were slow, never whose.

The decision leader's thread is the cluster's bottleneck, and under overload nearly every transaction is slow. So the common path could have
no allocation, no search and no further bytes in a message or a log.

## Where an abort happened

| option | verdict |
|---|---|
| Store the place with the outcome | A lookup would have it for 24 hours. But most aborts are lost races, and each would add about 40 bytes to twelve logs, on disks that are already the limit. Not built. |
| Have the shard name the key in every refusal | An allocation on the leader's thread for each loser. Not built. |
| **Find the key in the request, and have nodes speak only where that cannot show it** | Chosen. |

The API keeps a reference to the plan, and decodes one branch on its own thread if `op` is blamed. So a resend gets the same answer from any coordinator, with no state.
The leader names a silent or refusing shard, and the shard names a changed read, a full queue or a transfer's failing leg. Those go into the notebook, for resends and lookups.
The price: a lookup of a lost race has `op` but no `at`, and a passing abort's `at` is gone from a plain lookup once its leader changes.

## Where the time went

Outcomes are proposed, applied and told in one order. So one queue in the leader follows them all, with two cursors, and `Pending` did not grow.
The step that ends last, the tally, had to be in it: with slow stores a commit is decided in 2 ms and told after 150.

Only a gateway sees a wait for a leader, so it keeps a note of its own, with `retry_of` and `traceparent`. Neither crosses to the leader.
An explanation is put together from all the coordinators' notes.

A shard's lock table knows a holder's ticket, not its id, and an index would cost every vote. Instead a sweep every 25 ms takes up to 128 branches that have
waited for 50 ms, and finds their holders in one pass. So the holder that is named is the one at that moment. In a long queue it is one of many.

## After the blind drill

- A hot key read like one slow holder. The sweep now also gives the length of the key's queue, as `in_line`. That is one look-up for a branch that has waited for 50 ms, and nothing for any other. Only a caller who may see the key is told.
  A queue behind a stuck holder is long too, so the guide says to explain the holder. The message belongs to cluster version 18, which no release has.
- The leader stood among the late members, and then again with its write's time. It is now named once, apart from its followers. `waited_for.nodes` still has every slow member.
- `status` and the console give the first reason why a host is not safe to restart.

## Overload

A plain ring of 16,384 would last 0.16 s at 100,000 slow commits a second, and each would pay for a search and an allocation. A token bucket would keep a leader's
note of one id and a gateway's of another. So the sample is by the id's bits, and narrows as a bucket overflows: a burst of 4,096 is kept whole, and then 500 a second.
There are four rings, so that conflicts or refusals do not erase an outage's aborts.

## Wrong guesses

- The leader was named as late whenever its followers' disks were slow. Its own write counts only once they have answered, so it is now judged by that write's time. The simulator found this.
- With all three disks slow, only the last to finish was named, because each look replaced the one before. The drill found this.
- Probes on these paths made two expected failures pass, which had not been mended: the simulator draws for an ambush at each new probe. They were removed, and both fail as before. The scripts look at the notes themselves.

## Old nodes and `retry_of`

A node rejects a field that it does not know, so a client that always linked its retries would turn a conflict into a rejection during an upgrade. A passing abort has `at` only once cluster version 18
is active. Clients take that as leave to link.

## Spans

The exporter speaks OTLP over HTTP only, through the `reqwest` that backups already use. Without a sampler's name it follows the caller, and starts no trace itself:
the usual default would make 100,000 spans a second. The eleven new crates took 57 s of a build's 1,044 s in all (unoptimised, on a crowded machine), and only `opentelemetry` itself, 5 s, comes before the API's crate.

## Cost

On `cargo bench -p ledgerline-steps --bench leader`, built without LTO, a checkout takes **716 more instructions**. Three coordinators' turns took about 43,500 with their encoding, so that is 1.6%.
The leader's own part of those is about 34,000 (estimated from the call graph), so it is about 2% of its thread without the sockets. The aim was under 2% of the peak, which has not been run.
They were counted by Callgrind, on a copy whose `cpu_time` returns zero, since that call crashes under it. Fourteen timed runs of each on a crowded machine gave medians of 10.1 and 10.3 µs, and ranges of 9.6 to 11.8 and 9.9 to 11.9.

| where | instructions |
|---|--:|
| The leader's queue, and the trail in each attempt | 330 |
| Dropping a `Reply`, which is no longer inlined | 110 |
| The gateway's look at each response | 70 |
| Looking for a place to blame | 70 |
| The rest | 140 |

The benchmark has no aborts. What it costs the API's threads to find and send a loser's key has not been measured.
