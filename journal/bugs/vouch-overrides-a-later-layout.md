# A vouch for a reboot gave up a later layout

**Found by** an independent check of suspected losses, on 372662da.

**How it showed.** The first nodes went back to disks from before a `store add`. `status` said that a node had a later layout. `vouch --rebooted --yes` ended the wait without a word of that, and recorded no loss. The added store's commit was then called aborted.

**Cause.** The roll call took a layout that it lacked for a silent shard, which a vouch for a reboot may excuse. But it is evidence against the disks.

**Fix** (`RollCall::is_contradicted`). It now contradicts the group, whether a spare, a forgotten node or a known shard has named it. Only `--accept-loss` ends that wait, and a loss is recorded. `status` prints the command.

**Cost.** To overrule a spare that lies about a layout takes that flag too, and leaves a loss to clear.

**Test.** `contradicted::a_later_layout_is_given_up_only_as_a_loss`. The script still gives the vouch, which now exits with 1.
