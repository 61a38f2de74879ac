# Changes to tests since `f7c2f21` that had no page

An independent check read the changes to existing tests from `f7c2f21` to `2ffd258`. These are on no other page, and each is as strict as before.

| where | change | why it is as strict |
|---|---|---|
| `connections::strangers_that_stop_within_a_handshake_do_not_hold_up_a_newcomer` | It is no longer expected to fail. | It has the same 240 strangers, and the same 2 s. |
| `bench::many_small_clients_and_impolite_ones_pass_the_audit`, the table in `crates/api/src/tests/access.rs`, and `scripted/last_table.rs` | Each has more cases or assertions. | None was taken away. |
| Tests of the network, waves, occupancy, feeds, roll calls, admission, routes and the prober | Tables are indexed by a node's or a group's id, and need no size. | They have the same values and assertions. |
| Every test that makes a node, a witness or a cluster file | It passes no zone, and no source of generation ids. | Neither existed before. |
| The planted bugs `catalog-forgets-fences`, `fence-forgotten`, `deposed-leader-refuses` and `ages-forgotten-in-a-restart` | They follow the code that they edit. | Each plants the same mistake for the same test. |
