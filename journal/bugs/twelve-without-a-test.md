# Three bugs that have no test yet

**Open.** Each was reproduced on real processes of c05bddb9. [The others of this page](ordinary-surroundings-again.md) are fixed.

## slow-scan-blames-a-snapshot

A loop over Python's `client.scan` that does slow work for each row raises after 60 to 90 s, when the scan's snapshot expires. The error says to leave out a `snapshot` that the caller never gave. Use [a pin](../../docs/backup.md#export-and-pins), or resume with `after`.

## hottest-names-accounts-that-do-not-exist

The console's "Hottest partitions" shows the partitions of timers' [registrars](../../docs/api.md#timers) as ledger accounts, with names such as `4052`. Ignore those rows.

## overload-blames-an-absence

Too many reads at once were told that a part of the cluster "is behind or away", though every node was up. Send fewer.
