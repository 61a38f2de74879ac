# A vouch for the last table gave up commits that another replica had

**Found by** an independent check of suspected losses, on 372662da.

**How it showed.** One replica was copying a table when a second was emptied.

| the third | what was given up | cause |
|---|---|---|
| Came back on an old disk, with a newer table | 40 orders, on the advice of `status` | It compared only the replicas that were copying. |
| Had only rebooted, and had everything | 150 orders, by a vouch over HTTP while it started | The node went by what its peer had applied, and not by its log. |

**Fix.** A node goes on from its table only if each peer is hollow too, or has no more in its table and log together (`has_the_last_table`). `status` and `vouch` rank all members in the same way.
If the best has lost data, the first vouch lets it follow the hollow one, which recovers everything if their logs meet. If they do not, a second goes on from its table.

**Where it ends.** Messages do not say how old a hollow replica's table is. So between two hollow ones only the command chooses, and the HTTP route takes the operator's choice.

**Tests.** `last_table::nor_while_another_has_yet_to_apply_its_log`, `last_table::an_old_disk_with_a_newer_table_is_the_one_to_go_on_from` and `an_old_disk_with_a_newer_table_is_preferred`. The script reaches both scenes as before.

## The vouch that `status` printed was refused

In [another scene](move-drops-the-second-copy.md) it lacked `--accept-loss`: the command took a newcomer for a member that answers, and the node did not. Reading found three more.
It lacked `--even-if-behind` for a replica that was catching up. It lacked `--group` for a coordinator whose groups ran different risks, so it was refused, or accepted a loss in all of them. And one piece of advice named no node.
All advice now takes its flags from the function that `vouch` goes by. `a_vouch_beside_a_newcomer_that_has_not_joined_is_printed_with_its_flag` tests the first.
