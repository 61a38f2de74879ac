# A test wanted the feed of an emptied log to pass for whole

`archived_losses::finishing_an_upgrade_expires_cursors_only_for_a_loss_that_stands` empties a decision group before the upgrade, and then reads the feed from its beginning. It took for granted that this gets no 410, which was [a bug](../bugs/feed-hides-a-loss-before-the-upgrade.md).

It now demands exactly one there. Its subject is as strict as before: `upgrade finish` adds one more for a loss that stands, and none for a cleared one.

**Review.** A model that wrote none of it read the change, and accepted it.
