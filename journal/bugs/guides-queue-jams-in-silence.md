# The guide's queues jammed in silence

**Found** on `372662da` by an independent check of a box office under stress.

**How it showed.** With one refused item, or a page that was too large, no item was ever done, and each call reported a full page.

**Cause.** Both recipes took every abort for a rival worker's.

**Fix.** They share `commit_a_page`. A refusal halves the page, and that of a single item is raised, [unless a rival has done it](guides-queue-blames-a-finished-item.md).
To skip the bad item was rejected, since a log's order may matter, and only the application can know.

**Cost.** A bad item costs a few dozen refused commits before it is raised.

**Tests.** Two in `tests/test_recipes.py`, for each queue, which fail without the fix. The script is [`guides-queue-jams-in-silence.py`](../../testing/defects/guides-queue-jams-in-silence.py).
