# `busy` and `unavailable` were said for causes that the reference did not give

**How it showed.** By reading. A long transaction was told `busy` after a quarter of a second of work if others waited, where the reference promised two seconds. And `unavailable`, which blames a store, was said when every store had voted and
the catalog was silent, or the token had been revoked. At first the reference was widened to match.

**Fix.** The reference is as it was. A long branch that gives way drops its work and its keys, and begins again when no other wants the slot. It is `busy` only if that takes two seconds.
An attempt that has its votes and cannot commit frees its keys at its deadline, or [after a second](resend-waits-out-a-flood.md) if that is later, but logs no outcome. Its caller gets 504, and may send it again under the same id or resolve it.

**What stays.** An attempt that has held keys for three seconds without a store's vote is `unavailable`, however long its timeout. The five seconds need that, so the reference counts it as a deadline.

**Tests.** `limits::a_long_transaction_that_gives_way_to_another_is_not_told_busy`, and `reasons::a_commit_whose_timestamp_misses_the_deadline_is_left_without_an_outcome`.

**Cost.** While the catalog is down, the first commits are "unknown" where they had a final abort, so their callers need a `resolve` to be sure. A long transaction that does end in `busy` holds its keys in other stores for up to two seconds.

**Checked.** An independent check read it, and found nothing.
