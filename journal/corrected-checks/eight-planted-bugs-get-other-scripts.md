# Eight planted bugs get other scripts

Seven of them [had survived](../runs/plants-and-seeds-on-8d7ad85c.md). No script was removed or weakened: each bug now names another, and two have another edit.

| planted bug | why its script missed it | what its new script shows |
|---|---|---|
| `rejoined-replica-takes-no-floor`, `floor-lowered-on-two-answers`, `floor-kept-from-a-suspect` | Marks, it seems, kept the short log from leading. | `floors` follows the model's traces, and kills those who have marks before they log them. The group loses an acknowledged sale, and halts. |
| `exposed-disk-counts-as-empty` | A coordinator counts its own disk, and so needs no exposed one. | A shard that cannot be refounded sells nothing. |
| `layout-from-a-store-node` | An earlier arm of the match takes the message. **The edit is now in that arm.** | The shard loses its majority to spares that are down. |
| `reboot-hides-a-known-loss` | It removed a request for a frame at the start. But every start seals the last frame with one that has the loss, so cutting the power after 0 to 20 ms showed nothing. **The edit now leaves a witness's verdict out of that frame.** | A sale is called aborted. |
| `restored-catalog-forgets-reads` | The decision group logs the catalog's terms, and a shard's vote moves the catalog on. | Both groups go back by 195 terms, the shard restarts after the roll calls, and a snapshot changes. From version 18 the catalog asks the shards itself, so only 17 needs the rule. |
| `timestamps-go-back` | It was caught until a rebooted catalog [skipped 64 terms](../bugs/restored-catalog-changes-snapshots.md). | A catalog that has not rebooted is contradicted, stays below a sale, and a read misses it. |

`forgotten::so_does_one_that_was_read_while_no_decision_group_could_log` now shares its body with two longer scripts, and does what it did.

## The review

By a model that wrote none of it, from the diffs. **They are as strict.** Each new script ends in what a client is told, and every script that a bug named before still runs, with one exception.

- That one is `coordinators_that_are_restored_to_long_before_a_read_commit_again_and_above_it`, which had been added a few minutes earlier, and was rewritten. It now compares the snapshot itself, but no longer ends with the checks of the whole history. Its sibling for the catalog alone still does.
- The two new edits do what their `about` says. The old edit of `layout-from-a-store-node` could not, since no layout reached it.
- The old edit of `reboot-hides-a-known-loss` removed a call in `open.rs`. No planted bug covers that call now.
