# A scan of timers waited for keys that it could not list

**Found** by an independent check of the stores' operations.

**How it showed.** While a decision group was down, a `timer.scan` of a store got 504 if any seat of the shard was in doubt. A page of one partition got 504 for a timer far beyond its end.

**Cause.** A page of a whole store waited for every holder in the shard. And [the cure for other scans](page-waits-for-a-key-beyond-its-limit.md) did not know timers' scans for scans. A page of an export had both faults too.

**Fix.** A page of a store waits only for keys of the kind that it lists, from its cursor on. If it is still blocked when its gateway repeats it, it is read at once, and counts if it ends before the first such key. A partition's timers are treated as its keys are.

**Cost.** Such a page comes after 0.4 s.

**Tests.** `parked_keys::a_page_of_timers_or_of_a_store_waits_only_for_the_keys_that_it_could_list`, and [the script](../../testing/defects/timer-scan-waits-for-other-keys.py).
