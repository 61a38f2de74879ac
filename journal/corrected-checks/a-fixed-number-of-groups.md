# Tests that counted on opening by load, or on eleven groups by default

**This has had no review yet.** [The number of groups is now fixed](../a-fixed-number-of-groups.md), and these tests changed with it.

| test | change | as strict? |
|---|---|---|
| `routes::tests`, the case "two have one leader" | It demanded that a third group open. It now demands that none does. | The rule made `a_load_of_85_percent_is_carried_again_after_a_stoppage` fail while three groups were tried. |
| `chaos_twelve` | It asks for the eleven groups that it had, and then runs again with the new default. | Stricter. |
| `slow-commits-keep-all-groups-open`, `jam-after-outage`, `twelve-wait-for-a-dead-machine`, `fleet.py` and `two_zones.py` in `testing/defects`, the drills `heal` and `regions`, and `LAYOUT=init` or `zones` in `testing/promises` | They ask for the groups that they got by default. | The clusters are the same. |
| `layout::tests`, two about leaders | They ask for eleven groups, and one also checks the new default. | Stricter. |

The restore in `crates/cli/tests/cluster/twelve.rs`, the drill `upgrade` without `--from`, and `testing/promises` with `LAYOUT=dev`, follow the new default.
The unit tests of opening by load, of a thread's capacity and of the gateways' doubt went with those.
