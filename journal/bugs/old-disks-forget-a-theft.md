# Old disks forget a theft that only one living store knows of

**What you would see.** The catalog goes back to disks from before a token was declared stolen, while only one store that knows of that is up. The token no longer counts as stolen, so its timers can fire.

**What to do.** Declare the theft again, with `token stop-timers --unlisted`.

**Open.** One store's word [is not believed](restored-catalog-changes-snapshots.md#stolen-tokens), or a store that has been taken over could stop any token's timers. Signed layouts would allow it.

**Expected to fail:** `old_catalog::a_theft_outlasts_a_restored_catalog_though_only_one_store_is_up`.
