# One thread owns the node and its sockets

**Problem.** At full size 162 processes share 32 cores. A prototype that only sent the protocol's
messages and forced its log writes used 14 cores, and an echo test put the cost of waking a thread
on another core at 25-40 µs, more than handling a transaction. The I/O layer therefore has to
spend as few system calls and wake-ups as it can. Those two figures predate this code; the options
below were chosen by counting calls, and were not each built and timed.

| choice | instead of | what it saves |
|---|---|---|
| The core thread reads and writes peer sockets itself (`mio`). | A task for each socket, and channels. | Two thread hops for each message. |
| A short read is taken to mean "drained". | Reading until `EAGAIN`. | Half of all reads. A close that arrives with the data raises no second event, so it is remembered from the first. |
| One connection carries both directions. | One for each sender. | Bare TCP acknowledgments, which ride on replies. |
| A `timerfd`, set again only for an earlier deadline. | `epoll_wait`'s timeout, which rounds up to 1 ms; `epoll_pwait2`, which needs Linux 5.11 and `unsafe`. | Sub-millisecond timers without a call in most turns. |
| Other threads write to the waker only if the core thread sleeps. | Always. | A write and a needless turn whenever the node is busy. |
| Logs use direct I/O. Bulk files go to the device 256 KiB at a time. | The page cache, and one large sync. | A log sync never queues behind a whole checkpoint. |

**A wrong first idea.** A peer's hello carries its address, so that a replaced machine is found
with no edit on the others. At first that address simply overrode the cluster file. But either
file can be the stale one, and an address may only work from one side of a proxy or a NAT. Now
both are kept, and they take turns after each failed dial.

**A bug that a fault test found.** With two machines replaced, each knowing only its own new
address, both were found by everyone except each other, and the coordinator never became ready.
It showed only when the replaced store node had won its leadership back by then. A hello now also
passes on the moves that its sender has heard of at first hand.

## A second thread for the writes

A decision leader's thread is 85% busy, half of it in the kernel, so we had another thread write the waves
(`eebd3df`, removed in `3d18860`). One run at peak, switching every three seconds, on a busy host:

| | p50, ms | p99 | the four leaders' threads, cores | their wait for a core |
|---|--:|--:|--:|--:|
| one thread (kept) | 14.5 | 57 | 3.1 | 0.5 |
| a second for the waves | 15.8 | 60 | 2.4 | 1.1 |
| the same, and each leader has a core to itself | 14.4 | 54 | 2.6 | 0.2 |

On a quiet host it was 11.9 against 13.5 ms at the median. The kernel put the second thread on the first one's core,
and even when it could not, nothing was gained: we were wrong to take that thread for the bottleneck at this
rate. Short time slices for the urgent threads changed nothing either, and keeping idle cores awake made it far worse.

## Would TLS, encoding and compression be better elsewhere?

We profiled the core threads of three coordinators, at `8bec7d2`, with one decision group, 13 shards and TLS, offered a
quarter of the peak. It is one six-second sample on a host with three times more work than cores, where the cluster
was shedding load, so only the rough proportions mean anything.

| part | share of the core threads' time |
|---|--:|
| the kernel, mostly sockets and wake-ups | 34% |
| the allocator | 9% |
| LZ4 | 4% |
| encoding and decoding messages | 4% |
| the network's own code, and rustls | 3% |
| encryption | 2% |
| checksums | 2% |
| the protocol, and all else | 42% |

Everything that another thread could take, apart from the kernel's part, comes to about a seventh. To move it, each message would have
to be allocated on one thread and freed on another, and the allocator already costs more than any of those parts. The
kernel's part is what the trial above moved, for no gain. So we built nothing. That trial is worth repeating only at a rate where
the leader's thread is the limit, on a quiet machine.
