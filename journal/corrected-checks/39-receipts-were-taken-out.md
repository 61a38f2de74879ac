# Receipts were taken out

[They were less safe than believing the shard](../bugs/lying-store-halts-decisions.md). `a_claim_without_the_groups_own_receipt_halts_nothing` is now an expected failure, with the same lie and no receipt.
The test of a true receipt, and the planted bug that ignored one, went with the code. The test of a group that is formed anew demands what it did, and a new one adds resumed machines.

An independent check read these changes, and found them sound. They ask less only in that the undone fix is no longer demanded.
