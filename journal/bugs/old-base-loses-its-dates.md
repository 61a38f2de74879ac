# A restore from an old base loses its dates after the catalog was emptied

**Open.** It is what remains of [restore-takes-the-emptied-catalog](restore-takes-the-emptied-catalog.md), and was found by reading that fix.

**How it shows.** The catalog goes on empty, and runs for longer than it had before. Then a base is taken. After a restore to before the loss, a commit no longer has its date.

**Cause.** The calendar comes from the newest base whose catalog has had no loss. Before cluster version 15 a base records none, and the only sign that a restore looks for is a log that has become shorter.

**Towards a fix.** With such bases, take the calendar from the restored chain alone. That could cost the dates of the chain's last commits, and has not been tried.

**Expected to fail:** `archived_losses::and_though_the_emptied_catalogs_log_has_outgrown_the_old_one`, in the simulator.
