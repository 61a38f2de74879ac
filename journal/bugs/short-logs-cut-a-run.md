# Cutting the logs short destroyed the newest run

**Fixed** before any release. `testing/defects/short-logs-delete-table.py` found it, which had not been run since [value logs](../values-written-once.md) came.

**How it showed.** An operator cut the `log-*` files of all three replicas short. Two of the four `run-*` files were cut with them.

**Cause.** A value log is one file with two names. It may have entries that its checkpoint does not cover, or that no other replica had applied by then. The log then kept its name until the next checkpoint. An idle shard takes none.

**Fix.** Once the checkpoint is sealed, the log writes again those that it still needs, and removes its name.

| option | why not |
|---|---|
| Rename the segment, so that no `log-*` is ever a run | It would close the window whole. But the start, the scrub, the setting aside of files and the steps in the manual all go by those two prefixes. |
| Write the whole log again, as the scrub does | That also moves all that has come during the flush. |

**What is left.** The file has both names during the flush and for a few tenths of a second after it. It keeps them until the next checkpoint if the entries are over 4 MiB, or do not fit beside the reserve.
A node that is stopped then keeps them until it starts.

**Cost.** For each such run, one more checkpoint's record and the entries that were in flight. By calculation that is 1 to 2% of an orders shard's log at the peak, where it was not measured.

**Test.** `value_logs::a_log_parts_from_a_run_without_waiting_for_the_next_checkpoint` is for `value-log-keeps-its-first-name`. The script passed ten times in a row.
