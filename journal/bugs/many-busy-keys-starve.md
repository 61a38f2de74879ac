# A transaction on many busy keys starved

**How it showed.** Up to 1,000 sales a second each took one of a block's 1,000 seats, while two other stores paused in turn for 180 ms. A commit that wrote all of those seats got `busy` on every try. So did an interactive one whose
`doc.scan` with `where` covered as many busy keys. No data was wrong. An independent check of the API found it, as what remained of [two-busy-keys-starve](two-busy-keys-starve.md).

**Cause.** A branch keeps its places only when it returns to a key that it has seen come free. Each new key made it give them all up. So it committed only at an instant when no sale was undecided.

**Fix.** A branch with over 16 steps, or with reads, gets the *right of way* once it has seen three keys come free in vain (`crates/participant/src/leader/right_of_way.rs`). Younger branches that name one of its keys then wait, so the holders drain.

To reserve keys like that could let one seat in doubt stop the sale of a whole block, for as long as the large commit is retried. So it is not given while a holder in doubt has a key that the branch needs. It lasts for 500 ms at most, and a branch has it once.

**Cost.** Sales of those keys wait for about one commit. If one of them falls into doubt just then, it is half a second, once.

**The first fix** withheld it while the shard had any holder in doubt, even of another block, so such a commit starved for as long as a decision group was down.

**What remains.** It is still withheld if over 4,096 keys of the shard are in doubt, or a scan in doubt is in one of its partitions. One branch in a shard has the right of way at a time.

**Tests.** `starvation::a_transaction_gets_five_hundred_keys_of_which_some_are_always_held`, `starvation::one_that_also_needs_a_key_in_doubt_does_not_stop_the_sale_of_the_rest`, `starvation::a_key_in_doubt_that_it_does_not_need_does_not_starve_it`, and `testing/defects/many-busy-keys-starve.py`.
