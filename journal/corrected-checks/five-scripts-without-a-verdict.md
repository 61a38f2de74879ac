# Five scripts that reached no verdict

All of `testing/defects` ran on 710a353a. These five stopped in their setup or control. The first four pass on c05bddb9.

| script | why | now |
|---|---|---|
| `removal-opens-a-stores-own-host` | `init` now [shares its hosts](../bugs/default-spares-heal-nothing.md). | It deletes `shared_hosts`, as the manual says to. |
| `status-forgets-the-former-holder` | The shard can now fetch the sale from the coordinators, and then serves unasked. | The seat must still be its buyer's. The advice is followed whenever the shard waits, which it does in some runs only. |
| `copy-fills-its-source` | Its check that the disk is large enough counted the larger ballast. | That check leaves out ballast. The verdict still counts every byte. |
| `split-copies-a-deleted-table` | The full follower lived on its ballast, or was moved to a spare. | The disk shrinks until the follower asks for a copy, and the spares are down until the split. |
| `clients-late-copy-drops-a-pin` | It needed an installed client. | It loads the checkout's, as the others do. |

**Review,** by a model that did not write it. By reading, four change only their setup, and keep their verdicts. `status-forgets-the-former-holder` is **less strict**: if the shard serves unasked, it passes without having seen any advice.
So a pass counts for that bug only if the output has `seats-0 waits`. The reviewer ran it four times, and every scene had that line.
