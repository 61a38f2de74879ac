# A file beside the replicas' directories

**What failed.** Both chaos tests and `a_replica_with_damaged_files_rebuilds_itself` stopped with "Not a directory", before they had made their fault.

**Why the tests were wrong.** They took everything in a data directory for a directory. It now also has the empty file `version-13`.

**The correction.** A copy of a disk includes that file. Damage goes to the same files as before, so seeds draw the same faults. No limit, timing or workload changed.

**Review.** An independent check read it, and found it as strict as before.
