# What a decision leader still costs

**Problem.** At the peak, each of four leaders' core threads took 31 µs a checkout, and their API threads 13 more. With two groups, which cost the cluster a fifth less,
the threads were full. The aim was 6 to 8 µs for the core thread and 6 for the API. **Both are missed.** The core thread fell by an eighth to a third, by the measure, and the API is as it was.

**Conditions.** Compilers filled all 32 cores during every run here, with over a hundred threads ready to run. So no wait below says much, and CPU times are
longer than on a quiet machine. Every audit passed.

## The profile

Two groups of twelve and 50 shards, at the peak, on `0b5e2165`. A leader's core thread took about 24 µs a checkout.

| part | % |
|---|--:|
| Compressing entries | 15 |
| Copying and checksumming messages, mostly entries for eleven followers | 10 |
| Writes, in the kernel | 10 |
| Applying its own entries and the other group's | 10 |
| Taking requests from the API, through the gateway, and back | 12 |
| Admitting attempts and framing their branches | 8 |
| Decoding and counting votes | 7 |
| Proposing | 4 |
| Telling the shards | 6 |
| The rest | 18 |

The first three lines are a third. The core thread had taken most of that back from its helpers, because [cores were scarce](a-lighter-leader.md).

`cargo bench -p ledgerline-steps --bench leader` plays the rest with a warm cache and no sockets. It takes **7 µs** with the changes below, and no part has over a sixth.
The work meter charges 11.4 for the same, which is near what a cluster's cold leader takes, so the charges stay.

## What was kept

Shares are of the thread's samples, before and after, from one run each. Those of the steps and of decoding are from one group of three with 34 shards, at 16,000 a second.

| change | its own gain |
|---|---|
| Lists of four pledges and finishes, not three, which put one of each on the heap for most checkouts. A commit's finishes use no list, and the next attempts are prefetched | Finishing: 7.2% to 3.9. Proposing: 4.2 to 2.8. Responding: 3.6 to 2.8 |
| One short timer no longer moves all the others into the heap | The heap had up to 2.2%, when the leader was behind |
| A write's serial covers the frames' checksums and not their bytes, and its note has room left for it | Flushing: 4.3% to 1.6 |
| Ids, timestamps and hashes are encoded eight bytes at a time, and a store's steps are counted with one check | Decoding votes: 4.1% to 3.7. Other nodes were not profiled |
| Pending ids lie together, under a table of places | Not resolved. It was aimed at 2% |
| Couriers encrypt | With TLS, 3.2 µs went from the core thread to the couriers, at 7,000 a second, where most entries are too small for one |
| A thread that is 70% busy keeps its helpers, however scarce cores are | Compression leaves it: 15% to nothing |
| Couriers take entries of up to 1 MiB, not a quarter of that | The core thread's writes: 10% to 2 |
| And one that is only 4 KiB for each follower, if that is 64 in all | Not measured apart |

| two groups, at the peak | bought a second | a leader's core thread | µs for each bought | core thread over API threads |
|---|--:|--:|--:|--:|
| `0b5e2165` | 62,600 | 0.76 | 24 | 2.2 |
| With all but the larger entries for couriers, and with [compact heads](heads-apart-from-bodies.md) | 76,300 | 0.72 | 19 | 1.6 |
| With those too | 76,600 | 0.82 | 21 | 1.4 |

The API's work did not change, so the last column allows for the machine's speed. That is one run each, and buyers gave up in all three. Three coordinators and three shards at 770 a second had medians of 5.9 and 12.2 ms before, and 5.1, 7.2 and 13.5 after, in turns.

## What lost, and wrong guesses

- **Prefetching bodies, frames and attempts before a wave and its votes** moved the stalls into the prefetches: 11.2% to 10.6 for beginning, and 6.7 to 5.9 for votes.
  A miss here is probably a walk of two page tables, of which only a few go at once. It stays, since it costs little.
- **We took the copying for large values moved about.** Over half of it was the first touch of a cold buffer, or entries for followers.
- **Entries shared between the followers' sockets** were not built. They would save 3.6%, and only where whole entries are sent.
- **Longer ticks for a busy thread.** With one group of twelve, 18 shards and 7,000 a second, doubled ticks took a tenth off the leader's thread and off its followers', and the median went from 43 to 63 ms.
- **The clock is not retuned.** [This patch](what-a-leader-still-costs-clock.patch) to `cb6a93b3` reads a variant from a file ten times a second. Four took turns of 2 s at the peak: as it is, always with helpers,
  that without stretching, and that with ticks of 3.6 ms. The medians were 141 to 409 ms, and followed the machine and not the variant. It wants a quiet one.

## The wave as the unit

We expected to halve the 7 µs with no message from a gateway to its own leader, no timer for each attempt, and one header for a frame. **That was a wrong guess: together they are under a tenth.**
These are shares of a leader's core thread on `fbcdbcc8`, at the peak on a crowded machine, where buyers gave up and the thread did its own writes and packing.

| part | % | what became of it |
|---|--:|---|
| The gateway's messages to and from its own leader | 0.4 | Left. A second path would save no more |
| Timers | under 0.5 | Left |
| Writing branches and finishes into frames | 3.8 | Most parts are now *sequels*, which leave out what the one before has said |
| Asking twice for each request whether a majority has room | 0.7 | It asks once |
| Decoding votes | 2.3 | A vote lost nine bytes that no build reads. Not measured |
| Counting them | 4.9 | |
| Admitting, beginning and proposing, but for the frames | 14 | |
| Applying its own entries and the other groups', but for the frames | 15 | |
| Taking requests and answering, in the gateway and the channel | 6 | |
| Sockets, with their system calls, and framing | 24 | |

In the benchmark, built with LTO, sequels took a third off the samples for writing branches and a quarter off those for finishes. Asking once took a third off queueing a request.
In all it went from 7.59 µs to 7.45, as medians of five runs in turns. Their ranges were 7.1 to 7.8 and 7.1 to 7.5, so **the gain is a few percent, and within the noise.**

A build without LTO misleads here. Its hottest instruction in applying was a call to `FeedOffset::next`, which is one addition.

## What is left

- No step of a checkout has over a twentieth of the thread. So 6 µs needs fewer steps, as in one object for a wave in the gateway, the admission and the attempts alike, with today's path kept for exceptions. That is a second path, and was not built.
- Its longest turns, which apply an entry or begin a wave, are as they were.
- With groups of twelve at 7,000 a second, the steps of checkouts are a sixth of the leader's thread. Most of the rest is [messages to and from the other coordinators](following-many-groups.md).
- The API's 11 µs are 2.4 for Protobuf, 1.5 for the digest, 1.2 to encode branches, 0.5 for JSON and 2 for HTTP/2, with nothing else above 0.5. Six would need branches written straight from the wire.
