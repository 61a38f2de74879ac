# The API moves batches, not requests

**Problem.** A coordinator takes tens of thousands of checkouts a second, and a load generator must
offer 300,000. Earlier trials put a unary gRPC call at about 24 µs of server CPU with 16 in flight,
and waking another core at 25-40 µs. The aim was about 3 µs for decoding, planning and replying.

**What was built.** One gRPC stream per client and coordinator carries many calls to a message. The
server's side is a single `Stream` that HTTP/2 polls, with no task of its own. Requests reach the
node through a vector that is swapped once a turn, and each side is woken once a turn. The client has
one task, and a sweep every 20 ms in place of timers. Neither end has a batching timer: a batch is
whatever queued while the last was being sent.

A call's request stays encoded inside the batch (`ledgerline_proto::Call`). The client then resends
without encoding again, and the server decodes one request at a time and can reject just that one.

**Measured.** A five-operation checkout with a 540-byte order, over 48 shards, 1,000 in flight,
against a stand-in node that answers at once. CPU per checkout, one or two runs each, on a 32-core
virtual machine that was busy with other work:

| | API thread | client, building the checkout included |
|---|--:|--:|
| first version | 6.5 µs | 5.5 µs |
| one allocation for all branches; vectorised bracket count; calls outside Tokio's budget | 5.2 µs | 4.9-5.2 µs |
| the same, pinned to four adjacent cores | 3.2 µs | 2.7 µs |

The wrong guess was that parsing would lead the profile. The allocator did, collecting blocks that
the node's thread had freed. Pinning gained more than any change to the code, which suggests that
what remains is mostly cache lines crossing between distant cores.

**Noticing a dead leader.** HTTP/2 pings were passed over: the API's threads answer them even when the
node's thread is stuck. The client instead asks the node itself who leads, and counts silence in its
own sweeps, so that a starved client does not blame the servers and resend everything.

**A rejection after a resend is "unknown".** The first send may have committed before the id
expired. Only "id reused" is safe to pass on, because then no send of this content can have committed.
