# The last copy, and full disks

| change | why | as strict? |
|---|---|---|
| `a_pass_ends_although_runs_are_added_faster_than_they_are_read` expects the identity and a segment too | [A pass now reads those](../bugs/log-is-never-scrubbed.md). | It demands the same order of runs and the same age, with segments being added as well. |
| The simulator flips no bit in the file `ballast` | [The file holds nothing](../bugs/damage-on-a-full-disk-hangs.md), so the fault would be wasted. | It flips as many bits, in the same files as before. |
| The tests in `full_disks.rs` fail if they cannot mount and `LEDGERLINE_REQUIRE_TOOLS` is set | They passed without running. | Stricter. |

An independent check read these changes, and found them sound.
