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
