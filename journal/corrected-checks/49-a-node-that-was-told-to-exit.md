# A node that was told to exit

`mishaps::a_cluster_file_that_cannot_work_is_refused_before_anything_changes` failed in three runs of three on crowded cores. It started nodes with `--exit-with-stdin` and no input, so a node could
exit with 0, as told, before it had printed its refusal. The input now stays open for a minute. The assertions are the same, and a node that wrongly starts still fails them.

An independent check read this, and found it as strict as before.
