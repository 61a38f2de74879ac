# Fewer bytes in the decision logs

**Designed and modelled, but not built.** Each member logs a quarter of the bodies, as part of a Raft entry. That should take a checkout from 6.5 KB in the decision logs to 2.7.
[What is only argued](#evidence) is listed at the end.

## The problem

A checkout writes 11 KB, of which 6.5 go to the twelve logs of its decision group. At the peak, the benchmark's one disk sustains about 5.5.
Prototypes that only shortened what they wrote saved 42% of the 6.5 with half of each body, and 61% with a quarter. So **bodies are 5.3 KB, and heads, frames and outcomes 1.2**.

These must stay true:

- Any five coordinators may be away, or come back on old or empty disks. Any disk may lose its last write.
- A member catches up before it votes.
- A commit is told only once its bodies would outlast the loss of a zone.
- The change feed and archives lose nothing with any five disks.

Rejoining rests on one fact: *any six good disks have every commit*. With whole copies that takes seven, or 4.3 KB in all. So only an erasure code can reach 2.7 on the coordinators' own disks.

## Options

Bytes are in the twelve logs, and calculated from those figures. A kept change feed writes each entry once more, to the trail: 0.7 KB of heads, and the bodies.

| option | KB | with the feed | further waits | cost in failures, or why not |
|---|--:|--:|---|---|
| Whole bodies everywhere, as now | 6.5 | 12.5 | | |
| A trained dictionary, or a tighter encoding | 6.2 to 6.5 | 12 | None | None, but [they save next to nothing](#compression). |
| Eight whole copies. Four members get heads late, once the shards have logged the bodies | 4.7 | 12.5 | None | Losing two prompt members stops commits until late ones have logged their backlog. |
| Halves in the commit's own entry, eight awaited | 3.9 | 7.3 | The eighth member | As the next row, for less gain. Seven awaited is unsafe. |
| Quarters in the commit's own entry, ten awaited | 2.5 | 4.6 | The tenth member | A new leader must abort commits that it cannot rebuild, on the word of disks that may be old. A wrong word loses a sale. Raft's commit rule, floors and marks all change. |
| Quarters sent ahead, beside the log | 2.7 | 8.7 | None | Unsafe: [floors do not cover them](#why-pieces-must-be-in-the-log). The trail stays whole. |
| **Quarters sent ahead, in an entry of their own** | **2.7** | **5.0** | None, unless the tenth member is slower than the votes and the timestamp | With three members away, commits carry their bodies as now. [Less slack](#costs) beyond the promises. |
| Shards log bodies before they vote, and readers follow the shards' logs | 1.2 | 3.2 | Two syncs | Fifty shards would each sync every tick. When they did, the median was 47 to 70 ms against 11 to 29. A shard that loses two disks could no longer be refounded from the feeds. |
| The chosen design, but readers follow the shards' logs | 2.7 | 4.0 | None | Shards log rows, not operations, so they would need trails of bodies. The feed would stop with any shard, and lose commits with two disks instead of six. |

The fifth row is the simplest for the coordinator, and the runner-up. It lost because there a missing piece decides an outcome. In the chosen design it never does.

### Compression

Bytes for one checkout's bodies, with libzstd on 2,000 generated checkouts. The entries have 100 checkouts, and in brackets 5, as at low load.

| order document | raw | level 1, as now | its own dictionary | another kind's dictionary | level 6 | tightest encoding |
|---|--:|--:|--:|--:|--:|--:|
| The benchmark's | 731 | 474 (499) | 472 (481) | 473 (489) | 467 (493) | 449 (467) |
| A ticket order: buyer, address, barcodes, card, browser | 854 | 263 (360) | 255 (265) | 261 (349) | 252 (349) | 241 (334) |
| A shop's order: address and lines | 656 | 217 (298) | 203 (208) | 216 (288) | 203 (292) | 195 (270) |

The operations around the document imitate the codec, and are not its output. The last two kinds were filled in by the Faker library, so they are no users' data, and nothing was tuned to them.
Each dictionary had 64 KiB, and was trained on 2,000 other checkouts. The last column is a bound: it replaces every name by a number that is written once.

Under load a dictionary saves 0.4 to 7%, since an entry is its own dictionary. It saves up to 30% only in small entries, when bytes do not matter. The benchmark's payload alone has 416 bytes of entropy.
Realistic orders shrink to about half of the benchmark's, so for them pieces would take about 4.1 KB to 2.0.

## The design

A *parcel* is one wave's bodies, packed. Reed-Solomon coding makes twelve *pieces* of it, any four of which rebuild it. Member *n* always has piece *n*.
The leader logs the parcel as it sends the wave. Later, a commit's head *names* the parcel in place of carrying its bodies.

Ten holders leave four among any six members, as seven whole copies leave one. So **wherever a majority stands for a body today, ten do**.

One invariant carries the design: **a log that is past a parcel has that member's piece, unless the parcel is released.**

### Rules

1. **A parcel is a Raft entry that has no effect.** Its signed part is alike on every member: the length, a digest, and each piece's checksum. The piece is attached to it, in the same message and frame.
   So it is sealed, acknowledged and cut with its entry, and a floor covers it like any entry.
2. **Name it only when ten have it.** The leader counts the same acknowledgments that Raft counts, which it forgets on hearsay or a new tenure. It counts itself as it does for Raft.
   It names a parcel only in the parcel's own term, and before proposing its `Close`. The naming entry needs seven, as any does.
3. **The log says when it is released.** That is once it is closed, by `Close` or a later term, and `Logged` records cover every branch that named it. Only applied records count. Until then it is *live*.
   A member that lacks a commit's bodies leaves a shard's question unanswered. It never reports a gap for that.
4. **No log passes a live parcel without its piece**, by an append, a skip or a copied table. For the last two, the sender lists each parcel that it has passed and does not know to be released, and the receiver first logs its pieces of those.
   A released parcel may be sent *bare*, without a piece. Whoever has passed a parcel and has no piece thereby proves its release. So a damaged piece of a live parcel counts as damaged log.
5. **A new leader rebuilds what it must send.** It asks all the members for pieces, and stops at four or at a proof of release.
   It may also *give up* a parcel, which releases it, if its own log does not name it and enough members *deny* having the entry: three sound ones, or any eight that have floors. Each must have adopted its term first.
   Otherwise it waits. Nothing is ever aborted or cut for lack of a piece.
6. **A member never drops a piece that is live, or that a hold wants.** Before its log is cut or skipped, it saves those in piece files. A hollow member does not know the holds, so it saves all.
   A checkpoint that cannot wait for the feeds refers to parcels, and so needs no other member.
7. **A newcomer joins only once ten others have its floor**, or a majority that knows of no live parcel up to there. That replaces the fourth rule of `tenures.rs`, whose fallbacks stay.
8. **Readers get whole bodies.** The lender rebuilds parcels, and attaches to each entry the bodies that it names. It fills in a base likewise, or lends a newer checkpoint. So no archive has a piece.
9. **A member backfills its own piece** of each wanted parcel that it passed bare. As now, a lost disk counts as lost until it has. While a hold is kept, a group makes one planned move at a time, until that newcomer has too.

Rule 5 always ends. Of six sound members, either four have pieces, or three deny, or one proves the release. Of eleven that return from a power cut, four have pieces or eight deny.

These choices affect only speed:

- Commits carry their bodies, as now, in waves under 32 KiB, in contended attempts, in groups of other sizes, and while fewer than ten members keep up. So they do while most attempts are refused.
- A commit waits for the tenth member until 5 ms after the seventh has answered. It then carries its bodies, and parcels stop for a second. Counting from the seventh keeps a slow disk from being given more bytes.
- No parcel takes the branches of a shard that has been owed commits for a second. None is made while the log is behind, or while 96 MiB are live.
- The leader keeps live parcels whole in memory. A follower that is asked for bodies sends the asker to the leader, and gathers pieces only if there is none.

### Why pieces must be in the log

An earlier design sent pieces beside the log, where `check_floor` does not look. It has two ways to lose a commit:

| history | now |
|---|---|
| Two holders come back on old disks, catch up with the log, and are sound without pieces. Five other holders leave. Seven sound members have three pieces. | Their floors are beyond the parcel's entry, and rule 4 lets them reach those only with pieces. |
| One holder is moved, which counts as no bad disk. Six sound members then admit a seventh, and have three pieces. | Rule 7 keeps ten without it, and rule 4 gives it its own. |

Sending a piece with the *naming* entry does not mend that. A holder can lose its disk and be sound again before any majority has that entry.
Nor does waiting for a leader's pieces, since after a power cut there is no leader until somebody is sound. Here a log that reaches its floor already has its pieces, so elections, floors, marks and vouching do not change.

### Wrong guesses

- The first rules let seven members' *whole* copies, in checkpoints or trails, stand in for ten pieces, so that the others could skip. The model broke that in twelve steps: a whole copy is lost, and is repaired with a piece.
  Never dropping a piece (rule 6) needs no such count, no second logging of bodies, and no change to what is secured or filed.
- A new leader cannot simply send bare whatever its own log does not name. An earlier leader may have the naming entry, and be elected again. Hence the denials.

## Costs

**Bytes.** 1.2 KB, and 5.3 ÷ 4, and a tenth of that for refused buyers, and three bytes in each head, make 2.7. A checkout then writes 7.2 KB, so **the shards must still save 1.7** to reach 5.5.

| case | cost |
|---|---|
| One or two members are away | Parcels wait for the slowest of the rest, or nearly. |
| Three to five are away, or a zone | Each remaining disk writes what it does now: 4.9 KB in all at most. Disks must still be sized for that. |
| Three are slow or far away, as over three regions | Nothing is saved. |
| A decision leader fails | One more round trip before its successor can send a follower an entry that it lacks, or give a shard's new leader its bodies. Rebuilding took 3.8 µs a commit in one trial of `reed-solomon-simd`, and coding 0.11. |
| A member skips | It first logs its live pieces: about 1 MB at the peak, and 24 MiB at most. |
| Several members are to be moved while a hold is kept | They go one by one, each waiting for the last one's backfill. Members that are replaced for their silence do not wait. |
| Old changes are read | The lender fetches three quarters of the bytes from its peers. The same room holds a feed over twice as long. |
| Faults beyond the promises | Four disks must be there where one sufficed. With five empty disks *and* five members away, the last half second's bodies wait for two to return. `vouch --accept-loss` must record missing bodies as a loss. |
| A power cut, after which members leave again before the leader has asked them | The leader may wait for eleven with floors, or six sound ones. Now any seven would do. |

**Zones.** No zone is sure to hold a whole body any more. But ten pieces outlast the loss of a zone of up to six members, which is exactly when seven copies do.

**Privacy.** Pieces of refused buyers' bodies now reach the coordinators' disks, though no archive. `docs/security.md` must say so.

## Steps

Four can start at once, against these calls of a new `Parcels` type in `crates/replica/src/parcels/`. All new records and messages need cluster version 18. Paths are under `crates/`.

| call | does |
|---|---|
| `propose(bodies) -> ParcelId` | Logs a parcel. The id is its entry's position. |
| `is_on_ten(id)` | Rule 2. |
| `keep(live, wanted_from)` | The owner's word on what rule 6 keeps. |
| `bodies(id)` | Ready, released, or not yet. The last starts a gather. |

| step | rules | files | done when |
|---|---|---|---|
| A. Pieces in the log | 1, 2, 4 for appends, 5 | In `replica/src`: new `parcels/{mod,coding,gather}.rs`, `rollback/content.rs`, `message.rs`, `consensus/entries.rs`, `durable/{record,recovery}.rs`, `replica/{proposing,envelopes,persist,large_entry}.rs` | After an election or a power cut, any six good disks rebuild each parcel that was on ten. |
| B. Keeping pieces | 4 for skips and copies, 6, 7 | In `replica/src`: new `parcels/files.rs`, `replica/{hollow,transfer,checkpoint,rejoin,scrub}.rs`, `rollback/{rejoin,tenures}.rs`, `space/budget.rs`. `storage/src/{directory,bequest}.rs` | Both histories above are scripts, with a shard stalled so that nothing is released. |
| C. Naming | 2, 3, and the choices for speed | In `coordinator/src`: new `decision/parcels.rs` and `decision/leader/parcelling.rs`, `decision/{outcomes,bodies,feeds,applying,answering,checkpoints}.rs`, `decision/leader/{prepare,decide,proposals}.rs`, `shared/waves.rs`. `replica/src/annex.rs` | A takeover and a refounding get their bodies after the decision leader has died. |
| D. Readers | 8, 9 | `replica/src/lending/{mod,trail,backfill,loans,image}.rs`, `replica/src/replica/{backfill,status}.rs`, `protocol/src/lending.rs`, `coordinator/src/history.rs`, `coordinator/src/catalog/planner/mod.rs` | The feed and an archive are whole after five disks are lost, twice over. |

These build on packing bodies apart from heads, which adds `annex.rs` and `bodies.rs`. A lands the type first. C switches parcels on last, once the simulator checks the invariant after every step in groups of twelve, and catches each of the model's flaws as a planted mistake.
Step D may wait if the leader makes no parcel while a hold is kept or a trail is young, but bases still need their part of it.

## Evidence

`python3 testing/models/pieces.py` takes five seconds, and with the argument `8` some minutes. Disks are lost without end, a minority at a time.

| search | result |
|---|---|
| Until the release, with moves, elections and denials: six members, any two pieces | Holds in 72,712 states |
| The same for eight members, any two pieces | Holds in 1,998,585 states |
| Twelve members and four pieces, with no election before the naming | Holds in 8,848 states |
| The two histories, for twelve | Each appears without its rules, and neither with them |
| From the release on, for readers: twelve members | Holds in 319 states |
| Fifteen weakened rules | Each breaks |

**The model assumes** that Raft, seals, floors and hearsay are right, and has them only as counts. It has one parcel. An append, a skip and a copied table are one step, so it shows that rules 4 and 6 are needed and suffice, not that each path keeps them.
It takes a leader's denials, and a newcomer's count of ten, at one instant.

**Only argued:** rule 3, and proofs of release; rule 8, bases and restores; holds that begin while a parcel is live; that rule 5 ends; vouching, resumed machines, splits, damaged files and full disks; and every wait.
All the bytes for pieces are calculated from prototypes that computed no code. A parcel's entry adds a frame to each tick, which may double as the seal of the last. Whether it adds syncs has not been measured, and should be first.
