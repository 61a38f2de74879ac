# Handshakes that were begun and left delayed every new connection

**How it showed.** A stranger sent one whole TLS record, or a whole handshake, and then nothing. It kept one of the 512 strangers' places for half a second. So a thousand such connections a second
filled the system's queue, and a newcomer waited behind up to 4,096 of them. With 8,000 the queue overflowed, and an independent check waited for up to 24 s.

**Cause.** Until it has had time to answer, such a stranger looks just like an honest client that is far away or short of CPU. The node stopped accepting while it found out, and the system's queue serves strictly in order.

**Fix** (`crates/api/src/limits/crowd.rs`). Once a connection has waited for half a second, the node no longer waits for a place. Each new connection displaces the oldest stranger of the worst address:
first those that have stalled a handshake, and then the one with most strangers. An address whose connections are showing tokens loses none.
While the node is 50 ms behind, connections from an address that has stalled are closed without a handshake, which keeps the queue from overflowing.

| idea | why not |
|---|---|
| Demanding a whole first message | It is as easy to replay one. |
| Less than half a second for each | A distant client would never get in during a flood. |
| More places, or a queue of our own for each address | It raises what anybody can make a node hold, and 10,000 addresses make it one queue again. |
| A fixed share for each address | An honest pool, or a proxy, opens hundreds of connections from one. |
| Always displacing, flood or not | A pool of over 512 would close its own handshakes within milliseconds. |

**Measured** with `testing/defects/stalled-handshakes-delay-newcomers.py`: one run of each debug build, with the cluster and the strangers on three cores. These are the slowest callers beside 10,000 strangers.

| strangers' addresses | 1 | 250 | 10,000 |
|---|---|---|---|
| left closed, before | 4.21 s | 2.22 s | 4.23 s |
| left closed, now | 0.09 s | 0.16 s | 0.05 s |
| opened again at once, before | 9.20 s | no answer | 11.20 s |
| opened again at once, now | 0.07 s | 0.10 s | 0.11 s |

**A near caller was displaced too.** On a release build and six cores, the script later lost one caller of 39 among 10,000 addresses that were opened again. By reading, the node could accept so fast that each
stranger was displaced before it had been answered, and so no address was found to stall. We first let each such stranger stay for 64 ms. No caller was closed then, but the slower queue overflowed,
and in two runs of four one caller took 1.06 s. That was undone. Now an address that has lately lost a place gives way before one that has not, which slows nothing. Four runs of four passed, with 0.39 s at worst.

**Tests.** `connections::strangers_that_stop_within_a_handshake_do_not_hold_up_a_newcomer`, unchanged, and those in `crowd.rs`.

**Cost.** A flood is no longer held to a thousand signatures a second, so it can keep the API's threads busy. A caller that shares its address with the flood may be closed, and must connect again.
In a flood's first half second the system's queue can still overflow, which costs a caller one second.

**What stays.** A slow client that opens over 512 connections at once, and sends no request for half a second, loses some of them, as it did before. Python's `asyncio` kept 512 of 1,000 and of 3,000 with either build.
Of 1,200 it kept 688 before, and 512 now. A flood from very many addresses can displace a distant caller before its handshake ends.

**Checked.** An independent check read `crowd.rs` with its caller, after the rule about addresses that come back. It found no place that leaks, no state without a bound, and no way to displace a connection that has shown a token.
It found one more cost, by reading alone. An honest caller that loses its place in mid-handshake counts as stalling for 10 s, and so gives way before a flood that is only known to come back.
