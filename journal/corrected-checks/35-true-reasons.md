# True reasons, and a majority's date

| change | why | as strict? |
|---|---|---|
| The checker of refusals demands one instant for a failure and all the reads, in real-time order, and for a `conflict` an instant at which a read differs | It let each read be good at its own instant, and took any write to a read's keys for a conflict. [Both](../bugs/blamed-on-a-stale-read.md) [hid](../bugs/conflict-before-finish.md) wrong answers. | Stricter. Three bad histories that it used to pass show it. |
| A read without a snapshot may never get 410 | [That was a defect](../bugs/fresh-read-expires.md). | Stricter. |
| The two tests of expiry that were [eased](30-making-up-an-outage-more-slowly.md) are as they first were | [A majority's date](../bugs/fast-clock-expires-outcomes.md) removes the reason. | Stricter. |
| `a_period_in_which_the_clock_and_every_id_are_wrong_locks_nobody_out` is replaced | A tick no longer carries one clock, but a majority's bounds. | For one wrong clock it is stricter: a hundred periods, not one and a half, and nothing may expire early at all. A new script covers all the clocks and ids jumping ahead, for ten periods. If the coordinators also restart meanwhile, the old code survived about three periods, and the new survives one. |
| The planted `horizon-revives-ids` is caught by a new script, in which all the clocks jump back | One clock no longer reaches that code. | The old script stays. |
| Four planted bugs follow renamed code | | They plant the same bugs. |

An independent check read these, but not the planted bugs. It found the checkers stricter, and the replaced test stricter for a minority of clocks but **weaker where most clocks and all ids are wrong**. The script for that case was added in answer. A later independent check read it: it only adds demands, which are an outcome for each of 200 ids, and expiry on time afterwards. It restarts no coordinator.
The old test has since been put back, and [the code mended](../outcomes-after-an-outage.md). It now also begins at every point of a period and after quiet spells, and lets nothing expire early. An independent check found it stricter.
