# A rebuilt mirror keeps old rows

**Open.** **Found** by an independent check of the clients and commands, on `8d7ad85c`, in two runs of two with a passing control.

**How it shows.** If only its cursor is deleted after a restore, the PostgreSQL mirror keeps old balances and seats.

**Cause.** `copy` assumes that the tables are empty.

**A fix that has not been tried.** Refuse tables that have rows.

**Test.** [`rebuilt-mirror-keeps-old-rows.py`](../../testing/defects/rebuilt-mirror-keeps-old-rows.py), which is expected to fail.
