# A start that was refused changed the directory

**How it showed.** A cluster file was edited to move the catalog. The nodes refused it, but had first made a `catalog` directory. With the right file back, each refused its own data as another node's.

**Fix.** A node checks the owner and the format of every directory that it finds before it makes or opens any.

**Test.** `a_start_that_is_refused_makes_no_directory` in `crates/cli/tests/cluster/directories.rs` fails on the old code.

**Cost.** None.

**Who tried to break it.** An independent check read it, and found nothing.
