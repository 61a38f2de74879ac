# A client's late copy of a release drops a new pin

**This is open.** No fix has been tried yet.

**Found by** an independent check of the fixes for dates and orders. 372662da has it too.

**How it shows.** A Python program calls `unpin` and then `pin` with one name, while a coordinator is paused for about a second. Both succeed. The coordinator resumes, and the new pin is gone.

**Cause.** After a silence the client sends the release to another coordinator, and each copy gets [a timestamp](late-copy-removes-a-kept-host.md) of its own on arrival. By reading, the Rust, Go and TypeScript clients do the same.
A release would have to name the snapshot that it releases, or a timestamp that the client fetched first.

**Expected to fail:** [`clients-late-copy-drops-a-pin.py`](../../testing/defects/clients-late-copy-drops-a-pin.py).
