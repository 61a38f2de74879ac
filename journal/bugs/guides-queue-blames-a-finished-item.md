# The guide's queue blamed an item that a rival had done

**Found** by an independent check of the fixes to the clients.

**How it showed.** With two workers, the slower raised `insufficient_funds` for an item that had just been paid. It was never released.

**Cause.** [Our first fix](guides-queue-jams-in-silence.md) assumed that an abort blames the claim if that fails. It blames whichever shard refuses first.

**Fix.** The recipe reads the queue again, and raises only if the same item is still first. A rival's commit now halves the page too.

**Tests.** `test_a_worker_blames_no_item_that_a_rival_has_just_done`. The script is [`guides-queue-blames-a-finished-item.py`](../../testing/defects/guides-queue-blames-a-finished-item.py).
