# Where the time goes

## The questions

One machine cannot say where a user's cluster spends its time, since there 162 processes share one disk and 28 cores, and a round trip costs nothing.

1. At full size, on twelve coordinators of 4 cores and 42 store machines of 2, how far is a checkout from the least time that their network and disks allow? Which step holds the rest, and is it slow everywhere or on a few machines?
2. What fills first above the peak?
3. Groups of twelve have never lost a zone, or all power, on real machines. What do buyers then wait, and is the audit clean?
4. After the commit path has changed: the same, with coordinators of 8 cores, up to 500,000 a second.
