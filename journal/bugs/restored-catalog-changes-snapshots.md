# A catalog on old disks changes a snapshot that has been read

**What you would see.** If the catalog is put back on old disks, a snapshot can change if it was read after 64 elections that no decision group could log and no node recalls. A token can work again if 2,048 others have been revoked after it.

**What to do.** Follow [the steps for old disks](../../docs/recovery.md#a-whole-group-on-old-disks).

**Fixed in part.** It was first filed under [unnoticed-old-majority](unnoticed-old-majority.md).

**How it showed.** The catalog was put back on old disks. A later commit then appeared in a snapshot that had been read without it.

**Cause.** A read is not logged, so once every node that saw its timestamp had restarted, a restored catalog could issue lower ones.

**Fix.** When a decision leader hears of a new term of the catalog, it fetches a timestamp and logs that as a watermark (`follow_the_catalog`). A rebooted catalog already asks each group for its newest, and so moves beyond the term.

**Cost.** One small entry in each idle decision group for each election of the catalog. Nobody waits for it.

**Test.** `forgotten::a_snapshot_outlasts_a_restored_catalog_though_nobody_remembers_it`.

## A term that no decision group could log

[The model](../../testing/models/restored.py) shows that gap, and two ways to close it.

| option | verdict |
|---|---|
| The catalog issues no timestamp until a group has logged its term | Holds in the model. Not built: it costs a sync in each failover, and all reads while no decision group serves. |
| A catalog that is not in use opens only 64 terms beyond the newest that a group names | **Built.** It stops no read. A rebooted replica skips those terms before it stands, which saves a second election. |

The skip was first set aside because three scripts about power cuts failed in a run with it. They have passed with it in every run since, and the cause was not traced.

**Cost.** Each reboot of the catalog uses 65 of its 16 million terms. On old disks it may skip twice.

**Tests.** `forgotten::so_does_one_that_was_read_while_no_decision_group_could_log`, which was an expected failure, and the script after it.

## Reads that missed commits after a vouch

**How it showed.** Every coordinator went back to a backup from 195 terms before. The operator accepted the loss while the one shard with a later sale was down. When that came back, reads found the seat free.

**Cause.** The catalog heard of shards' timestamps only through the decision groups, and only until it opened.

**Fix.** [The catalog's own roll call](forgotten-witness-outlasts-a-vouch.md#the-catalog) goes on asking the silent nodes. A later term stops the leader, and it moves beyond that.

**Wrong guess.** That excusing a silent decision group would do the same harm. A script for that passed without the fix, and was dropped. Any group that answers has just asked the shards.

**Test.** `old_catalog::no_read_misses_a_sale_after_the_loss_of_every_coordinators_disk_is_accepted`.

## Revoked tokens

**Cause.** Only the catalog's log knew of a revocation.

**Fix** (`catalog/revocations.rs`). The next layout lists a digest of the token, and every node keeps the layout on its disk. A leader removes each token that its own node's layout lists, or that a node with a later layout names in the roll call. It gives out the registry only after that.
A store's word is safe to take, because it can know the digest only of a token that was revoked. A first draft took it about any entry, though a store can guess the other names.
While a node's later layout differs in more than that list, the catalog makes no layout for a revocation: its version would replace the one that the operator has yet to copy.

| option | verdict |
|---|---|
| The decision groups log revocations | Not built. They share the catalog's disks, so a real restore takes them back too. |
| Nodes keep the list in memory | Not built. The steps for old disks restart every node. |
| The layout has the count of removals, and the tokens still in force | Not built. It has no limit of age, but a store that claimed a higher count could revoke every token. |

**Cost.** Each revocation makes a layout, which grows by 27 bytes, up to 55 KB. After an election, tokens are fetched only once the short roll call is over.

**Tests.** `old_catalog::a_revocation_outlasts_a_restored_catalog_and_a_power_cut_of_everything` and the two after it. On real processes, `a_token_stays_revoked_though_every_coordinator_goes_back_to_a_backup`.

## Stolen tokens

**How it showed.** By reading: the layout listed a revocation, but not that the token was stolen. After a restore the thief's timers fired again.

**Fix** (`catalog/thefts.rs`). The layout lists the stolen tokens' ids too. A leader enters those that its registry lacks, before it gives that out.

| whose word is taken | verdict |
|---|---|
| Any node's, as for a revocation | Run as a planted bug. A store sees its timers' tokens, so it could cancel their timers in every store. |
| Any node's, about a token that has just been revoked again | Not built. It misses a token that was made after the backup. |
| A coordinator's, or two stores' | **Built.** |

**Cost.** One more layout for each theft, and 19 bytes in it.

**Tests.** `old_catalog::a_theft_outlasts_a_restored_catalog` and `one_store_cannot_call_a_token_stolen`.

## What remains

- More than 64 terms that no decision group could log, if every node that heard of them has restarted. The model also shows a second restore that comes before any group has logged the first one's skip.
- A shard that returns can answer reads for up to 250 ms before the catalog has asked it. And stores are believed only for about 8,000 terms.
- A token works again if 2,048 others were revoked after it, or if every node with the later layout has gone back too. While all those are down it works until one answers.
- While only one store with the later layout is up, a theft is forgotten.
- A revocation from before `upgrade finish` is listed only if the catalog's leader has applied it since it started. Nor is one listed in the moment before the next layout is saved.

[Recovery](../../docs/recovery.md#a-whole-group-on-old-disks) has the steps to take by hand.

**Expected to fail:** `forgotten::and_one_that_was_read_after_more_terms_than_the_catalog_allows_for`, and `old_catalog::a_revocation_outlasts_a_restored_catalog_however_many_follow_it`.
