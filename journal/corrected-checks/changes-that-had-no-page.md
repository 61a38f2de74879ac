# Changes to tests since `f7c2f21` that had no page

An independent check read the changes to existing tests from `f7c2f21` to `bcf913d`. These are on no other page, and each is as strict as before.

| where | change | why it is as strict |
|---|---|---|
| `connections::strangers_that_stop_within_a_handshake_do_not_hold_up_a_newcomer` | It is no longer expected to fail. | It has the same 240 strangers, and the same 2 s. |
| `bench::many_small_clients_and_impolite_ones_pass_the_audit`, the table in `crates/api/src/tests/access.rs`, and `scripted/last_table.rs` | Each has more cases or assertions. | None was taken away. |
| Tests of the network, waves, occupancy, feeds, roll calls, admission, routes and the prober | Tables are indexed by a node's or a group's id, and need no size. | They have the same values and assertions. |
| Every test that makes a node, a witness or a cluster file | It passes no zone, and no source of generation ids. | Neither existed before. |
| The planted bugs `catalog-forgets-fences`, `fence-forgotten`, `deposed-leader-refuses` and `ages-forgotten-in-a-restart` | They follow the code that they edit. | Each plants the same mistake for the same test. |
| The simulator's `all_replicas` | A node that has yet to open its shard is not replaced or resumed. | No older story has such a node, or draws the new dice. So `reshape` does not try those two faults at that moment. |
| The simulator's clients | They plan with the layout of the node that they call, and ask it about a missing store. | With one layout, the plans are the same. |
| `crates/cli/tests/cluster/sales.rs` | Its buyers show the root token, if there is one. | They have the same number and timeout. |
| The table in `access.rs`, again | It has three routes for the layout. | No older rule changed. |
| `scripted/leaders.rs`, `traitor.rs`, the feed's test and the participant's rig | They follow a new field or argument. | They have the same values and assertions. |

New ids now keep to as few as two decision groups. So a lightly loaded test with more groups no longer sends its Rust client's commits to all of them, though none of its lines changed.
