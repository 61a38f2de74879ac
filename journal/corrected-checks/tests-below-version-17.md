# Tests that ran below cluster version 17

**Reviewed by a model that did not write the change: one test was weaker, and the nodes have been mended.** See [the review](#the-review).

[No build imitates those versions now](../the-oldest-version-that-runs.md). What they stored must still be handled, so most of these tests keep an old layout: `with_obsolete_version` stops the catalog from raising it.

| test | change | as strict? |
|---|---|---|
| Four in `timers`, two in `open::trust` | They hold the layout at 12, and raise it to 17 where some raised it to 13. In the expected failure, the cart lapses before that and no longer after. | Yes. The timers are still unregistered, and both planted bugs are still caught. |
| `generations`, `archived_losses::so_it_has_though_the_bases_record_no_losses` and the one after it | They hold the layout at 14. | Yes. Offsets still fill 64 bits, and the bases still record no losses. |
| Three in `archived_losses` about a loss before the upgrade | They hold the layout at 14. In `nor_does_an_archiver…` the coordinators then restart and raise it, before the archiver returns. | The assertions are the same. A break now satisfies them, where the stopgap did. Without that restart the third **failed**: an archiver asks for no losses while the layout is old, so it took no new base, and the restore was refused. A real cluster keeps such a layout only until its catalog has a leader. |
| `archived_losses::finishing_an_upgrade_expires_cursors_only_for_a_loss_that_stands` | Renamed. It demands one expiry in both cases, where a loss that stood was allowed two. | **Not for a cleared loss that has no record.** It tested that one is waived, which is no longer so. |
| `backfill`, `open::archives` and `slow_syncs`, one each, "before the upgrade" | They run at 17, and no longer at 12, 13 or 14. | Yes, for the upgrade that can now be unfinished. |
| `sealing::a_sale_outlasts_the_last_write…` | It runs at 17 and 18. Syncs of 250 ms are added, since those of 400 ms now always write a frame twice. | Yes. |
| `authorities::one_whose_nodes_were_not_recorded_stays` | It empties the list of nodes itself. | Yes. |
| The story `upgrade` | It began at any version from 12. It now begins at 17, or at 12 or 14 and is raised. Its seeds, three in `regressions.txt` too, are other runs. | The checks are the same, and timers are no longer excused for counting from their ids. |

The scripts in `testing/defects`:

| script | change |
|---|---|
| `second-upgrade-counts-as-a-reboot`, `upgrade-takes-an-old-loss-for-new`, `seals-slow-a-recovery` | They test a rolling upgrade, so their earlier build is c05bddb9. Their own causes lay in the upgrade from 372662da, so they now guard only against the like. |
| `upgrade-fails-open-carts`, `witness-of-the-release-passes-for-an-original` | They test what 372662da stored. They keep that build, and restart all nodes at once. |
| `upgrade-changes-told-dates` | The same, and its rollback is to c05bddb9. |

## The review

- **The waiver was a real loss of behaviour,** for a loss that was cleared and two days old. [It is back](../bugs/raise-takes-an-old-loss-for-new.md). For the recent loss of the old test, both builds expire a cursor once.
- **The three tests about a loss before the upgrade no longer make one that has no record,** since a break is logged at once. `raise-takes-an-old-loss-for-new.py` has c05bddb9 make one, and demands that a cursor from before it expires. CI does not run that script.
- **The failure of `nor_does_an_archiver…` was no loss.** The restore was refused, not wrong, and only while the layout stayed old. The test now also lets the archiver read across the loss before the raise, and demands the same restore afterwards.
  That state can last while c05bddb9 leads the catalog of a cluster whose upgrade was never finished.
- The other changes are as strict, by reading.

**Second reading** of the addition to `nor_does_an_archiver…`, by another model. It is stricter. The first pass of its loop is the earlier test, line for line. The second adds one run of the archiver, and demands the same sale.
Neither asks what a restore does before the raise, which is where it was refused.
