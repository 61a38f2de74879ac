# A good line of `undone.jsonl` kept a version that no key had

**Found by** an independent check of recovery and backups.

**How it showed.** After the instant an order was patched, or put with 5 KB, and then paid for `if` its version was unchanged. In a replay of every line the payment was aborted, and the steps explained that as a seat sold twice.

**Cause.** A line gets a new timestamp when it is sent again. A condition on its version was replaced only if the value was known, and was otherwise kept without a mark. That was so after a patch, an addition,
a large put, a gap or a loss, in a line that checks would make too large, once the list's memory was full, and among a timer's own operations.

**Fix** (`guard` in `crates/cli/src/restore/undone.rs`). A version up to the instant is kept, since the restored key has it. A later one becomes `equals` if the value is known, which [may need a mark too](equal-value-passes-for-a-version.md). Otherwise it becomes `present`, and the place is `unchecked`.

Among a timer's operations it is kept, and marked. That timer fails, which raises an alert, and its own line can still do its work. With `equals` it could free a seat that a payment had since written with the same value.

**Cost.** More lines are `unchecked`.

**Test.** `test_no_line_keeps_an_undone_version_unmarked` in `tests/test_undone_commits.py`. The script is `testing/defects/undone-line-keeps-a-dead-version.py`.
