# A test formed a restored cluster's file anew

`backups::an_archive_that_is_ahead_of_its_cluster_is_not_taken_to_have_its_commits` needs a cluster that has its archive's id and lower timestamps. It got one by wiping a restored cluster and bootstrapping it,
which [is now refused](../bugs/bootstrap-forms-a-twin.md).

**The change.** The nodes get the file without the restore's mark. The archiver still gets it with the mark, and the id, the timestamps and the demand are as they were.

**Review.** An independent check read the change and found it as strict, as had [an earlier one](the-tests-since-a1c49abf.md). Only the scene is set differently, and the refusal has a test of its own.
