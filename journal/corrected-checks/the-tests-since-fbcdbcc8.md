# The lines that left the tests since `fbcdbcc8`

A model that wrote none of them read the 389 lines that `fbcdbcc8..710a353a` removed from 79 files of tests, with the lines that replaced them. It ran nothing for this. Tests within source files, under `#[cfg(test)]`, and the edits of `testing/planted` were not read.

Most follow a changed signature, or make a helper public. Fourteen changes have pages of their own. These have none:

| change | verdict |
|---|---|
| Four expected failures lost their marks: `a_shard_that_loses_two_nodes_at_once_is_healed`, `and_elects_a_leader`, and two scripts in `open.toml` | Stricter. |
| `old_log_outlasts_two_full_disks_while_the_third_member_is_behind` is gone | Stricter: its seed, 2000221, is in `regressions.txt`, and must pass. |
| `with_an_old_disk_too` takes a size | The same nodes for six, and twelve is new. |
| The checks of dates and of failed timers go through `timers_in` | The same demands, of scans too. |
| The simulator's consumer also checks pages with a prefix | The pages without one are held to what they were. |
| A power cut no longer takes from a coordinator a layout that allows more old disks | Such a layout is now synced. No older scene has one. |
| The model of old disks has a limit on them | Without a limit, each changed line reduces to the old one. |
| `test_alerts.py` and `test_backups.py` moved their servers into fixtures, and the mock of S3 lets the system choose its port | No assertion changed. |
| `examples/waits.rs` has another shape and load | It measures, and asserts nothing. |

Two changes are weaker than what they replaced, and their pages say so: [a coordinator that has run on](a-coordinator-that-has-run-on.md), and the three seeds that [became expected failures](a-node-hears-of-an-upgrade-late.md).
