# Settings that cannot work were accepted

**How it showed.** A huge `versions_s` crashed every store node, and `outcomes_s = 0` gave a cluster that refused every id.
Looking for more, we found that `init` wrote files with port 0 or with a bare IPv6 address, and ran without end on an absurd number of groups.
A node made its data directory before it found that it could not listen.

**Cause.** The cluster file was checked only for its names and groups.

**Fix.** Both retention periods must be from one second to ten years. Each address must be `HOST:PORT`, and be listed once.
`init` refuses more than 16,384 of anything, and a node refuses a memory budget of 0 and a listening address that does not resolve.
All this happens before a file is written. The error names the field.

**Tests.** `a_cluster_file_that_cannot_work_is_refused_before_anything_changes` and `init_writes_no_file_that_cannot_work`, in
`crates/cli/tests/cluster/mishaps.rs`. **Cost.** A file with a retention of over ten years must be edited.

**An independent check** read the change, and found nothing.
