# The test of one erased write put back a whole directory

`disks::a_sale_survives_a_vouch_for_a_disk_that_has_lost_its_last_write_without_a_trace` was the expected failure of [erased-last-frame](../bugs/erased-last-frame.md).

**Why it was wrong.** It stood for the lost write by a copy of the directory from before the sale. That was the same while a sale took one write. It now takes two, and the copy drops both, as it would any number. No rule about one replica's log can pass that.

**The change.** It zeroes the last write, in a copy from after the sale. Its steps, timing and demand are the same.

**Is it as strict?** For the fault in its name, yes: without the seal it fails as before. The old body stays as the expected failure of [two-lost-writes](../bugs/two-lost-writes.md).

**Review.** An independent check played the story on real processes, with and without the seal, and found the replacement justified and as strict. At its request the old body was kept, and the new one demands a commit, not only no abort. It also noted that nothing checks that the erased write has one page.
