# Tests that counted on two open groups, or on eleven by default

**This has had no review yet.** [The number of groups is now fixed](../a-fixed-number-of-groups.md), and these tests changed with it.

| test | change | as strict? |
|---|---|---|
| `simulated::stoppage`, all four | Before the stoppage they demanded at most two groups in use, which was the least that were open. They now demand at most as many as suit one machine, which is three. | The demands after the stoppage, the loads and the seed are the same. The slow disk has half as many syncs again to make, so "85%" is now nearer to its capacity. |
| `routes::tests`, the case "two have one leader" | It demanded that a third group open. It now demands that none does. | The rule was the cause of a failure of the above. |
| `chaos_twelve` | It asks for the eleven groups that it had, and then runs again with the new default. | Stricter. |
| `slow-commits-keep-all-groups-open`, `jam-after-outage`, `twelve-wait-for-a-dead-machine`, `fleet.py` and `two_zones.py` in `testing/defects`, the drills `heal` and `regions`, and `LAYOUT=init` or `zones` in `testing/promises` | They ask for the groups that they got by default. | The clusters are the same. |
| `layout::tests`, two about leaders | They ask for eleven groups, and one also checks the new default. | Stricter. |

The drill `upgrade` without `--from`, and `testing/promises` with `LAYOUT=dev`, follow the new default.
The unit tests of opening by load, of a thread's capacity and of the gateways' doubt went with those.
