# The rebuilt commit path

## Each change by itself

`workloads/peak.toml --shape brambleway --accounts 3000000 --time-scale 0.35`, on 32 cores that ran nothing else. Five builds took turns, three times.
The baseline is `656cf2a7`, which already has eleven groups, compact heads and lent followers. Each other build adds one set of changes, as it stood shortly before it landed.
Cells are the median, and the p99s of winners and losers, in ms. A star marks a run from which the host took 4 to 9% of the cores, and in which the disk was slow too.

| | first | second | third | KB a checkout | servers' µs |
|---|--:|--:|--:|--:|--:|
| Baseline | 51, 167, 234 | 81, 3,370, 3,663 | 543,024 gave up* | 10.8 | 233, 228 |
| [Fewer rounds](../fewer-waits-in-a-row.md) | 32, 59, 91 | 34, 76, 109 | 276,320 gave up* | 10.5 | 206, 207 |
| [Value logs](../values-written-once.md) | 39, 117, 173 | 43, 116, 166 | 138, 4,781, 5,105* | 9.1, 9.7 | 206, 224 |
| [Parcels](../fewer-bytes-in-the-decision-logs.md) | 37, 81, 112 | 35, 110, 142 | 229,874 gave up* | 6.6, 6.7 | 210, 211 |
| All three, and [the leader's helpers](../what-a-leader-still-costs.md) | 38, 137, 186 | 66,226 gave up* | 99, 4,258, 4,384* | 5.5 | 205 |

Each shortened the waits in both quiet rounds, and only the bytes add up. Together they had one quiet run, which was no better than any alone.

**One audit failed**: the baseline's third, whose syncs had a p99 of 393 to 590 ms. The script kept only the verdict, so **we do not know which rule it broke**.
Its oldest lock in the timed phase was 3.2 s, and the audit also fails on one of 5 s after it, so that is likely but unproven. The other fourteen were clean.
