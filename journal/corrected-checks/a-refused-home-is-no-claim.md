# A refused `home` was taken for a claim

**What changed.** `home-without-members-is-called-reached.py` counted "Every group is led at home" in `status` as a claim about the zone that it had asked for. It now counts it only if that line names that zone as the home.

**Why it was wrong.** [The fix](../bugs/home-without-members-is-called-reached.md) refuses the zone, and keeps the earlier home. `status` then truly says "Homes: z2. Every group is led at home", and the script held that against `south`.

**Is it as strict?** A command that exits with 0 is still a claim, and so is that line for the zone that was asked for. Release 0.4 does both, and still fails.

**Review.** An independent review found it as strict for its bug: it fails on release 0.4, and passes now. It no longer catches a false "led at home" about the earlier home.
