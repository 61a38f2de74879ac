# The steps after a mass deletion lost sales

**Found** in [a newcomer's trial](../runs/a-newcomers-trial.md). The steps were then extended, but never run again, and the rest was listed as a limit.

**How it showed.** Run as written on the example shop under load, putting the keys back left six paid seats free to be sold again, and no abort told of them.
Moving dropped paid orders whose seats had never been deleted.

**Causes.** A value was to come from the export "unless a good commit changed it". A second buyer's cart that lapsed, or was refunded, is such a commit, so the first buyer's key stayed deleted.
In a move, each replayed cart sets its timer anew. If the lines up to its payment take longer to send than the cart lasts, it lapses, and the payment is aborted.

**Fix.** Each deleted key gets the value that it had just before its deletion, in a commit of its own, the latest deletion first. Every first buyer then either has the seat or shows up as an abort. A payment whose cart has lapsed in the replay is sent again straight after the cart's line.

**Cost.** None. A seat that the application itself sold again before step 1 has had two buyers. The steps find each of those, and leave the seat with one.

**Test.** `tests/test_mass_deletion.py` follows both ways, and then matches every seat, order and balance with what the buyers were told. It takes the `sed` command from the page, and has the other steps as code.
