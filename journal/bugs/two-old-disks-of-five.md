# Two old disks of five made a group forget commits

**How it showed.** A sale was on three of five coordinators. One stayed away, and the other two rebooted on backups. The group went on without the sale, and `resolve` called it aborted.

**Cause.** A rebooted replica rejoined on any three answers, and the answer of one that was in doubt itself counted. Each old disk was the other's third.

**Fix.** A replica needs verified answers from a majority, or else answers from all: parts 1 to 4 of [the rule](../old-disks.md).

**Test.** `five::two_old_disks_do_not_vouch_for_each_other`, and the model. The simulator now harms two disks of five at once.

**Cost.** [Four of five wait after a power cut](four-of-five-stuck.md). [The rule's page](../old-disks.md) has the attempts that failed, and what an independent check found.

A third independent check combined partitions with one old, empty or rebooted disk at a time, on groups of three and five. In 57 rounds and 18,000 sales nothing was lost or wrong.
It found two recoveries that stuck, both since fixed: [a term that is used again](old-majority-reuses-a-term.md), and [newer disks that count as lost](newer-disks-count-as-lost.md).
