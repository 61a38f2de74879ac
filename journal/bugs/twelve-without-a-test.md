# A bug that has no test yet

**Open.** It was reproduced on real processes of c05bddb9. [The others of this page](ordinary-surroundings-again.md) are fixed.

## overload-blames-an-absence

Too many reads at once were told that a part of the cluster "is behind or away", though every node was up. Send fewer.
