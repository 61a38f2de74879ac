# One damaged layout blocked every restore

**Found by** an independent check of recovery and backups, as a lead.

**How it showed.** With `layouts/VERSION` damaged or missing, every restore failed, and `--without` refused that name. A backup mended it, but only while the cluster was still there.

**Cause.** A cluster that never changes its layout has one such file, which every base and all of the log name. It had no copy.

**Fix.** Each layout is also written as `layouts/VERSION.copy`, with the same bytes, so either can be copied over the other. `--without layouts/VERSION` reads the copy, the error says so, and `verify` checks both.

**Rejected.** A later layout cannot stand in: its version decides which commits a base lacks. The catalog's checkpoint does not have the first layout, nor always the base's.

**Cost.** One more small file for each layout. Earlier builds ignore it. An earlier archive gains a copy of the current layout when this build first writes there, and none of older ones. For that reason `verify` accepts a missing copy.

**Test.** `backups::a_restore_can_do_without_a_broken_layout_and_its_copy_mends_it`.
