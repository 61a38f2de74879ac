# Reads that stall

| change | why | as strict? |
|---|---|---|
| The simulator's stalled disks stall `Lane::Fetch` too, wherever they stall merges | [A disk that hangs does not go on reading](../bugs/stalled-reads-keep-leader.md). | Stricter. The dice are the same. |
| `an_old_outcome_can_be_had_though_the_leaders_disk_is_slow_to_read` and `a_starved_leader_hands_over_though_it_was_elected_a_moment_ago` are no longer expected to fail | Their bugs are fixed. | The demands and limits are the same. The second one's control is now its first step. |

An independent check read these changes, and found them sound.
