# A disk that was full for a moment

The simulator demands that no replica call itself short of disk unless it has found its disk limited. It counted reading the free space and writing, but not a refusal to make a file. A replica that is refused so
now gives up its job instead of exiting, and rightly counts as full for half a second. That refusal now counts too. A replica that has met no full disk is held to the same rule as before.

An independent check read this, and found it as strict as before.
