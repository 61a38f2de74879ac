# Upgrades under faults

An independent check, by a model, of [the oldest version that runs](../the-oldest-version-that-runs.md). It ran debug builds on four cores of a crowded machine, so no time here is a measurement.

| tried | found |
|---|---|
| `testing/drills/upgrade.py --from` c05bddb9 `--faults --rate 200`: up, back and up again, with 15 hosts killed, paused or emptied, and a split among mixed builds | Nothing. No buyer gave up, the audit passed, and every cart lapsed or was paid for. It ran once. |
| The same with `--first-version 12` | Nothing. It ran once. |
| A store node goes first at version 14, and is rolled back | [It stayed out](../bugs/store-goes-first-and-cannot-go-back.md). |
| A cursor across the raise, three days after a cleared loss | [It expired](../bugs/raise-takes-an-old-loss-for-new.md). |
| A cursor from before a loss that has no record | Nothing: it expires. |
| An archiver that reads across a loss before the raise, in the simulator | Nothing: it takes a base afterwards. |
| 372662da is killed with a split under way, a pin, timers and a cursor. A coordinator and a store node get old disks, and another node stays away. This build is then killed five times, 0.02 to 1.5 s after its start | Nothing: the split ends, and the sales, pin, cursor and timers are kept. It ran to the end once. |
| Reading the protocol's new messages and the decision log's new records for a missing gate | Nothing. |
| Sixteen scripts of `testing/defects` about earlier builds and keys, with the binaries of `build-earlier.sh` | Fifteen pass. `upgrade-changes-told-dates` fails in its known case. |

The tests of formats and of saved files and directories pass.

**Not tried on real processes:** a move under way across the stop, and a power cut during the raise.
