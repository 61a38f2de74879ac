# Both machines that ran one coordinator exited

**Fixed.** It came with [the fix for twins](twins-displace-each-other.md), and was in no release. **Found by** an independent check of the fixes for timers, keys and healing.

**How it showed.** In 3 of 47 returns of a replaced coordinator, both it and its successor exited with 3.

**Cause.** Any replica could end its node, and the groups race separately. So each machine could lose in another.

**Fix.** Only the node's first group decides.

**Cost.** None that is known.

**Test.** [`both-twins-exit.py`](../../testing/defects/both-twins-exit.py). It is a race between processes, and no quick test shows it.
