# A closed pipe aborted a command

**How it showed.** `ledgerline init ... | true` aborted. So did any command whose output was no longer read, possibly between two steps of its work.

**Cause.** `println!` panics when it cannot write, and a panic aborts this program.

**Fix.** What only tells a person what is happening is written with `say!` or `note!`, which go on if nobody reads. What a command exists to print, such as
a new token, gives an ordinary error if it cannot be written. Clippy refuses `println!` in the commands.

**Test.** `mishaps::commands_finish_though_nobody_reads_what_they_print`, in `crates/cli/tests/cluster`. **Cost.** None.

**An independent check** ran eleven commands and a node with both outputs on a closed pipe and on a full device. None aborted. It found that `drain` then exited with 1 although it had given its order, which is fixed.
