# The test of one erased write put back a whole directory

`disks::a_sale_survives_a_vouch_for_a_disk_that_has_lost_its_last_write_without_a_trace` was the expected failure of [erased-last-frame](../bugs/erased-last-frame.md).

**Why it was wrong.** It stood for the lost write by a copy of the directory from before the sale. That was the same while a sale took one write. It now takes two, and the copy drops both, as it would any number. No rule about one replica's log can pass that.

**The change.** It zeroes the last write, in a copy from after the sale. Its steps, timing and demand are the same.

**Is it as strict?** For the fault in its name, yes: without the seal it fails as before. It no longer covers a disk that is put back and vouched for as rebooted. That is [loss-goes-unreported](../bugs/loss-goes-unreported.md), which has a test of its own.

**Review.** None yet.
