# What the clients say under faults

**Problem.** The checkers judged the servers' answers. An application sees only what its client makes of them, and nothing had
compared that with the stores while nodes failed.

**Chosen.** Two tests on real processes. Buyers pay in a way that only the client can keep from happening twice, and a quarter
want a seat that is sold. Meanwhile groups are paused, or killed and started again, and a proxy loses the buyers' answers or holds
their requests back. Some calls are cancelled, and every saved id is used twice.

| test | callers |
|---|---|
| `tests/test_clients_under_faults.py` | Both Python clients, from threads, forked processes and tasks, and `ledgerline send` |
| `crates/cli/tests/cluster/told.rs` | The Rust client's `commit`, `transact` and `transact_with_id`, single gRPC calls, and HTTP |

Afterwards every unknown id is resolved. No purchase may be paid twice, "committed" must be paid, an abort or an error must not
be, and a value must be that of the run which committed. Ids that went over HTTP or as single calls are sent again on a stream,
and must get one reply each, with the same outcome. A fault lasts until so many purchases have ended, so a slow machine changes no
verdict. Each test fails if its faults never left some kind of call in doubt.

**Found.** Nothing, in the first eleven runs. They were written after the fixes of [forks](bugs/forked-client-swaps-answers.md) and
[saved ids](bugs/saved-id-returns-wrong-value.md). On the earlier Python client the test stopped at once, because an `AsyncClient`
could not be used in a second event loop.

**Not covered.** Links between nodes are not cut here: a paused node stands in for that. Nor is the cluster secure.
