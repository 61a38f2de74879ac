# Fourteen planted bugs that survived

A whole `cargo xtask plant` on `710a353a` missed these. No code of the nodes changed for them, no plant was dropped, and no test lost a step or a demand.

| plant | why it survived | now |
|---|---|---|
| `founder-not-checked`, `feed-read-before-the-fence` | The condition that they edit had gained a second half, which refused by itself. | They edit both halves. |
| `bodies-from-another-entry` | Each entry now has its own list of sources, so the wrong comparison met no other entry's. | It also keeps that list from one entry to the next. |
| `catalog-believes-no-store` | Its script passes without the rule. Which other rule covers that scene was not traced. | `nor_if_only_one_store_is_left_to_say_so`, in which a read then misses a sale |
| `entry-with-names-is-lent`, `parcels-despite-a-hold` | Probably because a leader now keeps the last bodies for a first reader. | `a_feed_is_first_read_from_a_snapshot_of_a_moment_ago` |
| `late-hold-passes-for-timely` | The same: the hold was late by less than the leader keeps. | A second script delays it for 250 sales. |
| `parcels-in-a-young-log` | The same. | Its script also runs with a restart of the leader. |
| `growth-overlooks-the-disk` | Its ids were 8 s ahead, and the switch was that far ahead in any case. | It has ids 30 s ahead too. |
| `compaction-takes-the-logs-last-room` | The replica came to rest with exactly 16 KiB free, at which no compaction is asked for. | The scene also runs with more, and fails if neither rests above that. |
| `full-disk-checkpoints-past-the-trail` | On wholly full disks the leader asks for no compaction, and its log then still has the entries. | A second script leaves 1 MiB free of a gibibyte. |
| `refuted-voter-is-refused` | A candidate can now plead for the last vote, which elects one without this rule. | A second script restarts a follower, so that too few can witness. |
| `feed-prefix-forgets-the-payee` | Its catcher was the routine seeds, which read no feed. | A script |
| `timer-scan-repeats-its-cursor` | The same seeds set no timers. | `a_partitions_timers_are_listed_by_their_state` |

Two more, `log-admits-an-older-term` and `outline-admits-an-older-term`, named a unit test that had moved, and so ended the run with an error before its controls.

The next whole run, with these changes, caught 578 of 579, and every control passed. It missed the new `new-group-drops-its-first-entries`: the added group logged four entries in that script's minute, which any group keeps. The script now has five elections too.

**Seen on the way, and not followed up.** With 100 KiB free or less, a follower of the catalog takes a checkpoint in that scene with no mistake planted, although its trail has no room. So [that fix](../bugs/full-majority-leaves-a-gap.md) holds there only through the leader's log. A change of leader while both disks are full was not tried.

**Review,** from reading, by a model that did not write it. Every old scene still runs with its demands, and the new scripts pass. The reviewer did not run the plants.
The first row's plants now remove both halves. None removes only the half about a first copy's table, so nothing shows that a test guards that.
