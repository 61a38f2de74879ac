# `read` aborted on a scan of a whole store

**Found** on `76122f10` by an independent check of the clients and the mirror.

**How it showed.** `ledgerline read --file` with a `store.scan` panics, and ends with SIGABRT. With `--json` it works. No answer is wrong.

**Promise.** The command's help: `--file` takes "a body for POST /v1/reads".

**Cause.** `show` in `crates/cli/src/read.rs` has `unreachable!` for `Answer::Rows`.

**Fix.** It prints each row as `export` does.

**Cost.** None.

**Test.** `test_read_prints_a_page_of_a_whole_store`. The script is [`read-aborts-on-a-store-scan.py`](../../testing/defects/read-aborts-on-a-store-scan.py).
