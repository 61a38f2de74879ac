# A start that was refused changed the directory

**How it showed.** A cluster file was edited to move the catalog. The nodes refused it, but had first made a `catalog` directory. With the right file back, each refused its own data as another node's.

**Fix.** A node checks the owner and the format of every directory that it finds before it makes or opens any.

**Test.** `a_start_that_is_refused_makes_no_directory` in `crates/cli/tests/cluster/directories.rs` fails on the old code.

**Cost.** None.

**Who tried to break it.** An independent check started nodes under a peer's name, on another role's or shard's directory, with another cluster id, with a foreign identity in the last directory, and on a port that was in use.
All seven starts were refused, and changed no byte. But a node of another cluster, which had no group of the directory's name, ran and made its own directory there, and the rightful node then refused to start.
A node now refuses any directory that bears the name of the group whose identity it holds, unless that group is its own. The test is `a_node_refuses_the_directory_of_a_group_that_only_another_cluster_has`.

A later independent check tried fifteen variants of another cluster's directories. All with an intact identity were refused and left unchanged. A replica's own subdirectory was taken for a data directory, which is now refused too, in that same test.
One whose identity was already damaged was taken too, which is [now refused](damaged-directory-is-adopted.md).
