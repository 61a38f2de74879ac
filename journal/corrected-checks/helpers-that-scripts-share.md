# Helpers that scripts share

**What changed.** No test was wrong. Some had their own copies of the same helper, and now share one.

| tests | helper |
|---|---|
| `offers-jam-a-link`, `takeover-asks-jam-links`, and through it `huge-page-deposes-leader` | The proxy is `NarrowLinks`. It is given the script's own rate. |
| `cold-commit-starves`, `cold-replay-never-ends` | `evicting` and `bytes_read` are in `disks.py`. Each script gives its own period. |
| Six scripts that subclassed `Cluster` only to pass `--shape` | `Shaped`, with the same shape. |
| Four crates' unit tests, and the two step rigs | `ClusterFile::of_groups`, which gives the same nodes in the same order. |

Several planted edits followed [the commit path's code](../a-commit-reads-forwards.md). Four had to be written differently, to plant the same mistake:
`waiters-fill-the-window`, `idle-shard-throttled`, `late-replies-not-counted` and `patience-renewed-by-an-election`. Each was put behind a temporary switch, and its script, or random seeds, failed.

**Is it as strict?** No assertion, limit, pause or workload changed.

**An independent check** read the scripts and the planted edits, and found them as strict: each script has its old shape, rate and period.
The second edit of `waiters-fill-the-window` is the other half of a function that was split, and no second defence.
