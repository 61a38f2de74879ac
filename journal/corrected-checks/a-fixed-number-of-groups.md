# Tests that counted on opening by load, or on eleven groups by default

[The number of groups is now fixed](../a-fixed-number-of-groups.md), and these tests changed with it.

| test | change | as strict? |
|---|---|---|
| `routes::tests`, the case "two have one leader" | It demanded that a third group open. It now demands that none does. | The rule made `a_load_of_85_percent_is_carried_again_after_a_stoppage` fail while three groups were tried. |
| `chaos_twelve` | It asks for the eleven groups that it had, and then runs again with the new default. | Stricter. |
| `slow-commits-keep-all-groups-open`, `jam-after-outage`, `twelve-wait-for-a-dead-machine`, `fleet.py` and `two_zones.py` in `testing/defects`, the drills `heal` and `regions`, and `LAYOUT=init` or `zones` in `testing/promises` | They ask for the groups that they got by default. | The clusters are the same. |
| `layout::tests`, two about leaders | They ask for eleven groups, and one also checks the new default. | Stricter. |

The restore in `crates/cli/tests/cluster/twelve.rs`, the drill `upgrade` without `--from`, and `testing/promises` with `LAYOUT=dev`, follow the new default.
The unit tests of opening by load, of a thread's capacity and of the gateways' doubt went with those.

## Review

An independent reading, which ran nothing, **accepted these changes.** No limit, seed or fault changed, and the tests that ask for their groups get the layouts that they had.
The deleted unit tests, and the reversed case, were only about rules that are gone. The two tests in `simulated/stoppage.rs` lost their marks and kept their demands.

Two things are covered less than the table suggests:

- Loopback addresses count as one machine, so only two of those eleven groups are open. The others get only ids that a test draws for them. Unless its cluster grows, no fault test on one machine has more open, as separate machines do.
- With `LAYOUT=dev`, `testing/promises` now has four groups of three, or two of five, where it had eleven. `testing/drills/archive.py` follows the new default too.
