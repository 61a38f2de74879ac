# Reviews of the preceding changes

| change | an independent check's verdict |
|---|---|
| The replaced leader in the random seeds | Stricter. |
| The table's random test; the tests of floods and overload; the extra wrong directory | As strict. |
| The vouches that need a flag | They demand more. |
| The replacement of `lost-replica-lowers-its-floor` | Agreed. |
| `what_is_sent_on_streams_that_cannot_be_read_shares_one_budget` and the resumed predecessor in `lying.rs`, whose set-up moved to a function | As strict. |
| The model of old disks; the set-up of `a_spare_connection_does_not_hide_that_a_process_has_gone_back`, which moved to a function | As strict: see the next section. |
