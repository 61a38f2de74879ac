# Stores that are apart by chance

**What changed.** `stores_that_are_apart_by_chance_share_their_spares` was expected to fail. Its cluster file now has the line `shared_hosts`, as `init` writes it, and it passes.

**Why the test was wrong.** It stood for a file from `init`, but was built by hand. No rule could pass both it and `a_host_stays_its_stores_own_when_its_first_node_is_removed`, which has the same hosts and demands the opposite: [the bug's page](../bugs/default-spares-heal-nothing.md).

**Is it as strict?** It demands the same spare. `every_default_spare_is_open_to_every_store` in `crates/local` adds the same demand of files that the planner of `init` has really made. A file without the line heals no better than before.

**Review.** Accepted, by reading. The demand is the same, and the setup now matches what `init` writes. The test beside it shows that an operator's edit voids the line. What the old test stood for, a file from an earlier `init`, is still not healed, and the bug's page says what to add to one.
