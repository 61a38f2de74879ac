# The Python client waited for far over five seconds

**How it showed.** Beside 45 reads of a shard that was away, `resolve` took longer than the client's timeout. And after an outage,
a client with a long timeout went on waiting for a frozen coordinator.

**Cause.** `AsyncClient` ran 20 calls at a time, and the blocking client had 100 connections, whatever those were waiting for.
Patience with a coordinator doubled without limit.

**Fix.** The blocking client has as many connections as it has threads. The asyncio client begins 32 calls at a time, and stops
counting one after 0.1 s. Questions about ids queue apart from commits and reads, and first sends apart from resends.

A coordinator has a second to answer. After a silence, one patient send stays open, for twice as long each time, while others of a
second go round the coordinators. So a frozen one is passed, and a slow answer is still heard. A read starts afresh with each
send, so it is not sent again while the patient one's coordinator answers `/healthz`.

**Test.** The last four tests of `tests/test_client_connections.py`.

**Cost.** During an outage an `AsyncClient` can have 900 connections open, and both clients resend more often. The blocking client
starts a thread for a patient send, which may outlast its call by the rest of the timeout. `AsyncClient` begins 320 calls a second
while all are stuck, so behind a crowd of thousands a new commit still waits for seconds.

**An attempt that failed.** The first fix limited every wait to 1.5 s.

**Checked.** An independent check delayed every answer by 1.7 s, and the first fix then never heard one, where the old client had.
That led to the patient send, and to `test_answers_are_heard_however_slow_all_of_them_are`.
