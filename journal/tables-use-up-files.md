# A table that outgrows its share of open files stops the node

**Open.** No data is lost, and the node starts again under a higher limit.

**How it shows.** It was found by reading. A table keeps each of its runs open, and a run has about 32 MiB. [Clients and strangers](connections-use-up-files.md) may take five eighths of the limit on open files.
So with the 65,536 that the systemd unit sets, about 750 GiB of tables are safe, and with 4,096 about 45 GiB. Beyond that a node can fail to open its next file, and exits. A group's replicas are alike in size, so they may all do so.

**What was considered.** Nothing was built. Runs could be closed and opened again on demand. But a digest, a merge and a copy go on reading runs that have been deleted meanwhile, which works only while those stay open.
And the core thread would have to open files, which can wait for the disk.

**Test.** `table::tests::files::a_table_keeps_few_files_open_however_many_runs_it_has`, an expected failure. It counts open files, and stops no real node.
