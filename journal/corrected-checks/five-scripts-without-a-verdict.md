# Five scripts that reached no verdict

**This has had no review yet.**

All of `testing/defects` ran on 710a353a. These five stopped in their setup or control. The first four pass on c05bddb9.

| script | why | now |
|---|---|---|
| `removal-opens-a-stores-own-host` | `init` now [shares its hosts](../bugs/default-spares-heal-nothing.md). | It deletes `shared_hosts`, as the manual says to. |
| `status-forgets-the-former-holder` | The shard can now fetch the sale from the coordinators, and then serves unasked. | The seat must still be its buyer's. The advice is followed whenever the shard waits, which it does in some runs only. |
| `copy-fills-its-source` | Its check that the disk is large enough counted the larger ballast. | That check leaves out ballast. The verdict still counts every byte. |
| `split-copies-a-deleted-table` | The full follower lived on its ballast, or was moved to a spare. | The disk shrinks until the follower asks for a copy, and the spares are down until the split. |
| `clients-late-copy-drops-a-pin` | It needed an installed client. | It loads the checkout's, as the others do. |
