# One bad order failed its whole batch

**Who found it.** An independent check of the clients of 0.4.

**How it showed.** A batch had one order with an object that began with the name `$serde_json::private::RawValue`. The whole batch got 400, and the Python client, which batches the commits of unrelated callers, told each that it was rejected.

**Cause.** The batch was split into `serde_json`'s `RawValue`s, which refuse that name at any depth. So the error came before any transaction stood alone.

**Fix.** Requests are split with [`Verbatim`](one-claim-makes-the-feed-crash-coordinators.md), which checks only the syntax. The order gets its own 400 from the parser of documents, with the right `field`.

The Python client no longer trusts that nothing can fail a whole batch, since a proxy or an older coordinator may. After any status that the content could have caused, each member is sent again alone (`test_a_batch_that_is_refused_for_one_commit_fails_no_other` in `tests/test_client_batches.py`). The other clients' streams answer each call by itself.

**Test.** `a_reserved_name_anywhere_in_a_transaction_fails_only_that_one` in `crates/api/src/tests/batches.rs`.

**Cost.** None. `RawValue` went over each text twice, and `Verbatim` does so once.
