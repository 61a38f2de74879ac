# The tests of tenures demanded a wait that a bequest ends

The scripted tests in `tenures` move a member at the worst moment, harm other disks, and demand that nobody leads, since nobody left has the sale.
A newcomer that [inherits the former holder's files](../bequests.md) has it.

**The change.** Their layouts leave out the field that allows a bequest, as those of cluster version 14 do.

**Is it as strict?** No assertion or fault has changed, and each scene is as it was. `moves` has such scenes with bequests.

**An independent check** read the change. With a bequest somebody has the sale, so to demand a wait there would be wrong. The one new line keeps the old scenes, and they are as strict.
They now speak only for a newcomer that inherits nothing.
