# Clients' connections used up a node's files

**How it showed.** With a limit of 4,096 open files, an application that leaked connections made the coordinator exit when it next needed a log file.

**Cause.** It took 16,384 connections whatever its limit, and 512 more on its peer port.

**Fix.** After two for each peer, clients get half of the limit and strangers on the peer port an eighth (`crates/server/src/files.rs`). Callers can no longer take the places of strangers, so operators and health checks still get in,
for 10 s at a time. A node refuses to start with a limit that is too low for its peers.

**Test.** `connections::leaked_connections_leave_a_node_its_own_files_and_let_newcomers_in`.

**Cost.** Below a limit of about 33,000, a node takes fewer than 16,384 connections. Its own files [keep to the rest](tables-use-up-files.md).

**Checked.** An independent check gave a coordinator 256 files, with and without TLS, leaked 276 connections, and flooded both ports with silent ones during 150 commits of 1 MB. Every commit succeeded, newcomers got `status`, and the node never had more than 212 files open.
