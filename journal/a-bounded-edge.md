# A bounded edge

**Problem.** A turn took in all that the sockets had, so one flooding peer made it long for everyone. A
backlog of large read answers filled the one queue to a peer, and votes behind it were dropped. Answers
that clients did not collect had no bound over all connections. And with the core thread frozen, `/healthz` said
200 and SIGTERM did nothing.

**Decision.** Everything that enters a turn has a bound and a fair share of it. Everything that waits
for a client is charged until it has left. Health and exit do not depend on the core thread's goodwill.

| where | bound | who gives way |
|---|---|---|
| From the peers, in a turn | 4,096 messages, 2 MiB | Equal shares, then a second round for what was left. The rest stays in the sockets, where TCP slows its sender. |
| To a peer | Reads, their answers and forwarded commits have 32 MiB of their own. | They are written only when little else waits, so votes and heartbeats overtake them. |
| From the API, in a turn | 1,024 requests, 2 MiB | Streams take turns, 64 requests at a time. |
| Waiting for a turn | 32,768 requests, 64 MiB | A stream may have only as much waiting as there is room left (the dynamic threshold of Choudhury and Hahne). Beyond that its calls are refused without being decoded. |
| Decoding and encoding over 64 KiB | Two threads, and 64 MiB waiting | Other large requests. |
| Uncollected answers | 32 MiB a stream, 256 MiB a node | Large reads first, then small ones. Never a commit's answer. |

These sizes are estimates of a millisecond or two of work, and of memory that a small host can spare. They
were not tuned.

**Answers.** Sixty clients that each asked for 15 MB and read none of it took 899 MiB on `b30e4a1`. The hard
part is to know when an answer has gone, since the HTTP library takes a body's bytes long before the client
does. The charge is therefore the owner of those bytes (`Bytes::from_owner`), and ends when the library drops
them. To reserve room before the read is sent would waste no shard's work. But an answer's size is not known
until it exists, and to reserve the largest for each would allow 64 reads at a time.

**Health.** We first meant `/healthz` to ask the node a question, as `/readyz` does. But then a full queue, or
many probes, would fail it, and a supervisor would restart a node for being busy. It looks instead at when the
core thread last came for requests. On SIGTERM, a plain thread ends the process after two seconds, and logs
nothing, since the log may be what is stuck.

**Why these were missed.** The simulator drives the node without sockets, queues or HTTP, so none of this
code is in it. The fault runs pause whole processes, which stops the API with the core. And the benchmark's
clients always read their replies. The test for a stuck core now blocks that one thread for real, on a log
pipe that nobody reads.

**What is not bounded.** A message is never split, so a vote can wait for the one answer that is being
written: up to 4 MiB. Raft's entries and heartbeats to one peer share a queue, but an entry serves as a heartbeat.
An answer is admitted by its stored size, and JSON can spell a byte with six, so a burst of such answers overdraws the budget by
that factor before further reads are refused.
