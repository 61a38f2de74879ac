# Half of an even group's disks

`b7e49406` let an even group rejoin without one member, and relabelled the model's case "half of the disks bad" as "formerly". A review rejected that.

`372662da` promised safety "while only a minority of each group's disks are old, lost or damaged". So half was never promised, though that build was safe there, and its list of ways to lose data named only majorities.

| half of the disks are old, and | what must hold | check |
|---|---|---|
| every member answers within the half second | Nothing is lost. | The model's two cases "nobody is late". That of four has the same 177,342 states as before. The nodes [failed this](../bugs/last-member-is-not-waited-for.md) if they started one after another. |
| the one that knows better is later, by up to 4 s | The others elect a leader, but the shards stop it. No sale is denied, and the late member keeps its files. The group then needs an operator. | `power_cuts::half_of_the_disks_may_be_old_however_late_the_last_member_is` |
| it is late or off, and the stores have gone back too | **Does not hold.** A seat is sold twice. | The model's case "away or late", and the expected failure `power_cuts::half_of_the_disks_and_the_stores_may_be_old_while_the_last_member_is_off` |

The scripts look at sales. None looks at what the catalog loses in the second row, such as a revoked token.

**Review.** None yet.
