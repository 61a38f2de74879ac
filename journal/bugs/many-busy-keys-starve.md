# A transaction on many busy keys starves

**What you would see.** A commit that writes or scans many keys of a block can get `busy` on every try, for as long as some sale of one is always undecided.

**What to do.** Use fewer keys in each commit, or stop that block's sale first.

**Open. Found by** an independent check of the API. It is what remains of [two-busy-keys-starve](two-busy-keys-starve.md). No data is wrong.

**How it shows.** Up to 1,000 sales a second each take one of a block's 1,000 seats, while two other stores pause in turn for 180 ms. A commit that writes all of those seats gets `busy` on every try. So does an interactive one whose
`doc.scan` with `where` covers as many busy keys. With three keys both commit. Without the pauses, on one machine, they waited up to 1.2 s and committed.

**Cause.** `wait_for_key` (`crates/participant/src/leader/waiting.rs`) keeps a branch's places only when it returns to a key that it has seen come free. Each new key makes it give them all up. So it commits only at an instant when no sale is undecided.

**Why it is open.** No new fix has been tried. To keep the places after a few moves is the attempt that failed for two keys: those who waited for a key in doubt then stopped a busy one. To reserve all of the branch's keys would let
one seat in doubt stop the sale of a whole block, for as long as the large commit is retried.

**Test.** `testing/defects/many-busy-keys-starve.py`.
