# Separate machines, after 0.4

## The questions

On one machine 162 processes share a disk and a round trip costs nothing, so it cannot answer these. Twelve coordinators of 4 cores and 42 store machines of 2 are the smallest cluster that has the default layout and carries the peak.

1. How many busy decision groups suit twelve machines, at the peak, beside an archiver and at the ceiling: 3, 6 or 11?
2. What do long ticks, lending, a spared catalog and the core thread's priority each gain there? What does a follower's thread do?
3. What would removing parcels cost there?
4. After the changes, in turns with 0.4 on the same machines: the peak, with own ids and beside an archiver. Does anybody give up after a stoppage of 5.5 s, or after a power cut?
