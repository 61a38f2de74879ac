# A forked Python client hung on its first date

**Found** on `372662da` by an independent check of the clients.

**How it showed.** A few in a hundred forked workers hung for ever in their first read of entries.

**Cause.** `datetime.strptime` takes a lock, which a child inherits locked if another thread held it at the fork.

**Fix.** Dates are parsed with `fromisoformat`, which takes none.

**Cost.** None.

**Tests.** `test_a_child_reads_dates_though_it_was_forked_while_a_thread_parsed_one`, which fails without the fix. The script is [`forked-client-hangs-on-dates.py`](../../testing/defects/forked-client-hangs-on-dates.py).
