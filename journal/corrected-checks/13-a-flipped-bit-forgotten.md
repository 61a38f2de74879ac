# A flipped bit forgotten, and a stall found late

Seeds 736001301223 and 737001700934 failed because a node stopped on damage that the simulator denied having caused. It had caused it. A removed file
counts as damaged while it is open, but a power loss emptied the list by which that is known. We first blamed syncs for clearing the mark of a
flipped bit, and correcting that changed nothing. The list now outlives a power loss.

In seed 735001200610 an idle shard's leader was kept on a stalled disk, noticed only after the deadline, and handed over. Its heir needed a decision group
that waited for the operator, and the simulator's operator waited for the shard. Such a shard is now treated as one whose leader
stops on damage after the deadline: it has its five seconds once the operator has acted. No script reaches this excuse.
