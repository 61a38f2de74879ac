# An old disk that came back with its witness was trusted

**How it showed.** A snapshot of a container or machine included its runtime directory. Put back, that one disk voted at once, and helped a replica that had been away to forget a sale.

**Cause.** Only the witness could speak against a disk. The other members had seen it go further, but did not remember.

**Fix.** Members log *marks*: how far each of them has gone. Every message carries them, so an old disk finds out before it can vote. A quiet log writes them within about 100 ms.
A witness that was copied back shows that by its change time, and is then no evidence for the disk. These are parts 5, 6 and 10 of [the rule](../old-disks.md).

**Tests.** `gone_back::a_disk_that_goes_back_with_its_witness_helps_nobody_to_forget_a_sale`, its neighbours, and `a_witness_that_is_put_back_from_a_copy_is_known_for_one`.

**Cost.** Longer messages and frames. Changing a witness's owner or mode makes the next start count as a reboot.
[One case remains in odd groups](unseen-snapshot.md). [The rule's page](../old-disks.md) has the attempts that failed, and what an independent check found.

A third independent check combined partitions with one old, empty or rebooted disk at a time, on groups of three and five. In 57 rounds and 18,000 sales nothing was lost or wrong.
It found two recoveries that stuck, both since fixed: [a term that is used again](old-majority-reuses-a-term.md), and [newer disks that count as lost](newer-disks-count-as-lost.md).
