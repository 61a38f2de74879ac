# Tests that changed with the work on backlogs and overload

An independent reading, which ran nothing, went through every change to an existing test since ac48ea78. These had no page, and it accepted them all.
It [rejected three of the Rust client's](the-clients-backlog-without-a-forecast.md#review).

| test | change | verdict |
|---|---|---|
| The client's tests of which group takes a read | Replaced by tests of which coordinator does | Deleted with their mechanism. |
| `a_large_backlog_of_ids_is_resolved_in_time`, and two in `simulated/stoppage.rs` | No longer expected to fail | Stricter. The loads and limits are the same. |
| `proposals::tests` | No longer asks whether the log is behind | Deleted with its mechanism. The sizes are the same. |
| `schedule::tests` | No new branch may pass the line, and reads have the old demands. | Stricter. |
| The unit tests of `company`, `cores` and `shape`, and `plans.rs` and `audit.rs` | New arguments, and more cases | As strict. |
| The plants `feeds-outgrow-a-frame`, `listens-while-reading-its-logs` and `parcels-despite-a-hold` | They follow code that moved. | As strict: the same mistakes, for the same tests. |
| The simulator's start of a node, and `testing/defects/all.sh` | More cases | As strict. The simulator's earlier starts count no early listening. |
| `a_shard_whose_log_is_behind_is_not_sent_everything_that_comes` | Under 400 of 1,500 may wait, where it was 300 of 1,000, and the shard has more room. | Stricter. The first version passed without its fix. |
| The scripts in `naming` | They set `archive_lag` to the 2 s that was once fixed. | As strict. A new test has the default of 8 s. |
