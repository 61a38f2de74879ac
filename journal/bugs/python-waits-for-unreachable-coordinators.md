# The Python client left its coordinator for learnt ones that it could not reach

**Found** on `4aec8128` by an independent check of the fixes to the clients. It came with `cbac83d8`: the clients of 76122f10 and 372662da pass.

**How it shows.** A firewall lets an application reach only the coordinator that it is given, and drops what it sends to the others. Every node is well. After five polls of an idle feed, the next two commits raise `Unavailable`.
The script has five coordinators and a timeout of 3 s. With twelve and the default 10 s it was the same. With more time a call would stall a second for each unreachable address.

**Promise.** Programs that worked with 372662da keep working, and `Unavailable` means that "no coordinator could be reached". The given one was never tried.

**Cause.** `Coordinators.learn` adds addresses to `urls` without knowing that they answer. `Favourite` moves to the next after five slow answers, which waits for the feed are, since "a needless move costs no more than a connection". `_exchange` then goes through the list in order, with a second for each, and the given ones come last. A call that fails moves the favourite on by only one.

**Fix.** An address is *proven* if it was given or has answered, unless the cluster has removed it. A slow coordinator is left only for a proven one. A call asks all the proven ones before each one that is not, so after a hiccup it is soon back.
A patient send goes to an unproven address only if that answers `/healthz`. Otherwise every patient send could fall on a hidden address, and a slow read would never end.

**Not chosen.** To stop counting the feed's waits as slow. Any other slow answer, or one silence, would have done the same harm.

**Cost.** Behind such a firewall, a call loses a second each time that all the given coordinators fail it. With a timeout under a second, that is one more failed call.
If the given ones are frozen, they are asked again after each learnt one that fails too.

**Other clients,** by reading. Go, TypeScript and Java send calls only over links that are up. But when the only reachable coordinator fails a feed, the next try goes to a hidden one, and costs about 3 s.
With a timeout that has passed by then, the feed ends as unavailable. Rust always took all the coordinators from the cluster file.

**Tests.** `tests/test_client_firewall.py`. The script is [`python-waits-for-unreachable-coordinators.py`](../../testing/defects/python-waits-for-unreachable-coordinators.py).
