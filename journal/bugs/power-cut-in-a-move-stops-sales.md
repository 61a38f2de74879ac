# A power cut during a move stops all sales

**What you would see.** With an odd number of coordinator replicas, if the power goes within a few syncs of the start of a move, that group can wait, though every node and disk is back.

**What to do.** Run `ledgerline vouch --rebooted --yes`.

**Fixed for coordinators' groups of even size. For the others it is narrowed, and open.** Nothing is lost. **Found** by an independent check of a record of calls.

**How it showed.** Every host lost power 0.15 s after `host remove` had begun three moves. All 35 nodes came back with their disks, and nothing was read or committed until `vouch --rebooted --yes`.
`status` said that each newcomer "has lost data", though each had just inherited all of its predecessor's files. It showed twice more, once when only three of the hosts lost power.

**Cause.** A move shuts the former holder out before the newcomer has anything. After a reboot no witness spoke for its files, so they were inherited as an old disk.

**Fix.** From cluster version 17, a former holder saves its witness in its directory as it stops. It promises nothing afterwards, so any copy that has that file is current.
If it starts with a stale layout, it removes the file before it takes part. A first version removed it on opening, and so still waited if the cut had cost the node its new layout.
[A group of even size](twelve-wait-for-a-dead-machine.md) also does without the newcomer, and refounds its shards, at whatever moment the power goes.

**Cost.** Two syncs for each move.

**What remains.** With groups of three, the simulator cut the power at each millisecond of a move. The group waits for a vouch if that falls in the first 25 ms, which is longer on slow disks.

| moment | why it waits |
|---|---|
| A peer has heard of the move, and the former holder has yet to save its witness. | Its files and one other member's could both be backups from before a sale that the third missed. That is `moves::files_for_which_no_witness_speaks_are_not_believed`, and the model's "any bequest is believed". |
| The newcomer has joined, and has yet to reach its floor. | It may have voted, so it cannot inherit. Nor does its disk say whether a majority had the former holder's commits when it joined. If not, one old disk would lose them. A durable mark of that would end this wait, and was not built. |

Copying before the former holder is shut out would end both, and is [another design of moves](../bequests.md#options).

**Tests.** `moves::those_of_a_holder_that_had_stopped_are_believed_after_a_power_cut`, `moves::twelve_sell_after_a_power_cut_at_any_moment_of_a_move` and [`power-cut-in-a-move-stops-sales.py`](../../testing/defects/power-cut-in-a-move-stops-sales.py).

**Expected to fail:** `moves::so_do_three_if_the_former_holder_has_yet_to_stop` and `moves::and_if_the_newcomer_has_joined_but_has_no_entry_yet`.
