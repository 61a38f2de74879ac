# A restore never began beside a running archiver

**Found by** an independent check of the operator's tools.

**How it showed.** Over a link on which a segment took longer than 0.4 s, `restore` printed nothing and never ended.

**Cause.** To find the archive's end it downloaded each segment after `head` until one was missing, and the archiver added them faster.

**Fix.** It only asks whether each is there, and first finds a bound by doubling its steps, which outruns any archiver. It still counts one by one up to that, so it stops at a hole as before.

**Tests.** `archive_upkeep::the_end_of_an_archive_is_found_though_each_read_lets_it_grow`, and [the script](../../testing/defects/restore-chases-a-running-archiver.py).

**Cost.** None.
