# A past statement's second page showed today's balance

**Found by.** An independent check that followed the guide, on release 0.4.

**Cause.** `read --before` reads a past balance only for a timestamp, and the hint for the next page puts a cursor in its place.

**Fix.** A cursor does not say where the statement ends. So beside a part of the entries, the balance of now is headed "latest balance". `--json` is unchanged.

**Test.** In `crates/cli/tests/cluster/client_commands.rs`.
