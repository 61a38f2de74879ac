# An added store made a cluster's backups impossible to restore

**Found by** an independent check of the operator's tools.

**How it showed.** A secure cluster was given a store `Seats` beside `seats`, or one named `-gifts`. `backup` and `verify` succeeded from then on, but `restore` failed, and so did the `init` that `--into` needs.

**Cause.** An added store lives on spares, so its name is in no certificate. A restored cluster's nodes are named after their stores, and those names become DNS labels, which ignore case and cannot begin with a hyphen.

**Fix.** Such a store's nodes are named `store0-0a` and so on. That also restores the archives that exist. All other names are as before.

| of the same kind | now |
|---|---|
| A store of 60 letters that was split into more than ten shards outgrew a label. | It gets such names too. |
| A restore holds every replica's files open, under the shell's soft limit, which is often 1,024. Only nodes raised that. | Every command raises it. |
| A local restore took its stores from a segment's layout, and then demanded those of the base's, which may be later. This was only read. | It takes the later. |
| Any number of added coordinators, in groups of any size | Each has a layout already, up to the 40 that the test tries. |

Refusing the names in `store add` was dropped: it would not help the clusters that have them, and nothing else is wrong with them.

**Tests.** `keys_can_be_made_whatever_the_stores_are_called` in `crates/local`, `stores_whose_names_fit_no_certificate_are_restored_with_few_open_files`, and [the script](../../testing/defects/added-store-makes-backups-unrestorable.py).

**Cost.** None.
