# A page of a whole store was never stale

**Found by** an independent check of every promise, from a record of calls.

**How it showed.** `store.scan` at an old snapshot gave an overwritten row with `"stale": false`.

**Cause.** Nothing worked it out for that kind of read.

**Fix.** The page compares each row that has a newer version as it passes it, which takes no further lookup. If it finds no change, but an undecided branch held a key
of its range when it began, it waits for that branch and is read again.

**Cost.** An export now waits for later writes within a page, as any other read does. So a key that a lost decision group holds can delay it.

**Test.** `stale_pages`.

**Dropped.** Waiting for every undecided write of the shard first, which would let one key hold up every page. Saying `stale` whenever a key is held, which is false if its branch aborts.
