# Fewer bytes in the decision logs

Each member of a decision group of twelve logs a quarter of the bodies, as part of a Raft entry. That [took a checkout](#measurements) from 10.7 KB in all to 7.3.
It saves nothing while the change feed has the log kept. Nor did it beside an archiver, until [rule 8 was changed](parcels-and-archivers.md). [What is only argued](#evidence) is listed at the end.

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

They are in `crates/replica/src/parcels/`. When to make, name and release a parcel is up to the coordinator.

1. **A parcel is a Raft entry that has no effect.** Its *label* is alike on every member: a number, the length, and each piece's checksum. The member's piece follows, as more bytes of the same entry.
   Checksums that members compare stop before it. So it is sealed, acknowledged, recovered, scrubbed, rewritten and bequeathed by the code that does so for any entry, and a floor covers it.
2. **Name it only when ten have it.** The leader counts the same acknowledgments that Raft counts, which it forgets on hearsay or a new tenure.
   It names a parcel only in the parcel's own term, and before it *closes* it. The naming entry needs seven, as any does.
3. **The log says when it is released.** That is once it and all earlier ones are closed, and no feed refers to them. Only applied records count. Until then it is *live*.
   If a shard is slow, the leader logs that shard's bodies whole, so no parcel lives for more than seconds.
4. **Only a released parcel is sent *bare*,** without a piece. Whoever has passed a parcel and has no piece thereby proves its release.
5. **A new leader rebuilds what it must send.** It asks all the members for pieces, and stops at four or at a proof of release.
   It may also *give up* a parcel if enough members *deny* having the entry: three that are sound or vouched for, or any eight that have floors. Each must be in the leader's own term, and have sealed a later one than the parcel's.
   Otherwise it waits. Nothing is ever aborted or cut for lack of a piece.
6. **No live parcel is secured.** Logs are cut, and followers skip, only as far as the secured position. So every live piece stays in Raft's own log, and tables and checkpoints may refer to parcels freely.
   A log that only a parcel keeps from being cut may outgrow its bound, [or it could never log the release](bugs/full-log-never-releases-its-parcel.md).
7. **A newcomer joins only once no parcel up to its floor is live.** That extends the fourth rule of `tenures.rs`, whose fallbacks stay. Meanwhile it can inherit its predecessor's pieces.
8. **Readers get no parcels.** None is made while a hold is kept.

Rule 5 always ends. Of six sound members, either four have pieces, or three deny, or one proves the release. Of eleven that return from a power cut, four have pieces or eight deny.

These choices affect only speed:

- A parcel is packed, coded and checksummed on the packing thread, into twelve buffers that have room for the label. The core thread copies no piece. A follower checksums its own, and writes it.
- It shares an append and a frame with the owner's next entry, if that is being packed or waits for the disk. Otherwise it goes alone, once the last entry is synced, and may be its seal. No entry waits for a parcel's sync.
- The leader frees the other members' pieces once all have them. If one then loses its disk, the leader gathers as a successor would.
- A leader waits two ticks for pieces before it acts on denials. That costs a rare election 50 ms. It also means that machines which were resumed unnoticed, and pass for sound, seldom end a parcel.

### The coordinator's part

It is in `crates/coordinator/src/decision/parcels.rs`, and in `leader/parcelling.rs` and `leader/relogging.rs` beside that.

| question | answer |
|---|---|
| Which bodies? | An attempt's, once its last branch is sent. A buyer who loses a race never gets so far. A wave needs 16 KiB of them. |
| How long do commits wait for the tenth member? | As long again as the seventh took, and at least 5 ms. Then they carry their bodies. The tick's entry waits for them, so that they need no second one. |
| When is a parcel closed? | Once its attempts are over, or after half a second. |
| When do parcels pause? | If under half of the bytes of sixteen were named, whether they were late or refused. The pause doubles from 0.25 to 16 s. |
| Who gives a shard its bodies? | Whoever is asked, after gathering what its page needs. The leader has them at hand, so it answers first. |
| And a stalled shard? | Two seconds after the close, its own bodies are logged whole. |
| And if they cannot be rebuilt? | That is beyond the promises. The commit [stays in its feed](bugs/leader-speaks-for-a-shard.md) until an operator vouches. A shard that lacks it then halts, and the log can be cut. |
| What do readers get? | A trail begins anew after each entry that names a parcel. The leader closes every parcel as soon as it is asked for a hold, and logs what is still owed whole. A checkpoint that refers to a parcel is not lent. |
| And a feed from `now`? | A hold that is logged too late for its reader's timestamp is refused, and the reader takes another. For a cursor from just before, the leader keeps its last 32 MiB of entries and parcels. Those are in its memory only, so a consumer that has not passed them gets 410 if it restarts. |
| And a new cluster's feed? | No parcel is made until some group on the node has logged 64 MiB. Then no group need keep its beginning. |

### Why pieces must be in the log

An earlier design sent pieces beside the log, where `check_floor` does not look. It has two ways to lose a commit:

| history | now |
|---|---|
| Two holders come back on old disks, catch up with the log, and are sound without pieces. Five other holders leave. Seven sound members have three pieces. | Their floors are beyond the parcel's entry, and rule 4 lets them reach those only with pieces. |
| One holder is moved, which counts as no bad disk. Six sound members then admit a seventh, and have three pieces. | By rule 7 the newcomer waits for the release, or inherits its predecessor's piece. |

Sending a piece with the *naming* entry does not mend that. A holder can lose its disk and be sound again before any majority has that entry.
Nor does waiting for a leader's pieces, since after a power cut there is no leader until somebody is sound. Here a log that reaches its floor already has its pieces, so elections, floors, marks and vouching do not change.

### Wrong guesses

- The first rules let seven members' *whole* copies, in checkpoints or trails, stand in for ten pieces, so that the others could skip. The model broke that in twelve steps: a whole copy is lost, and is repaired with a piece.
- The second rules had **piece files**. A member saved its live pieces there before its log was cut, a skip or a copied table came with a list of parcels to fetch first, and members backfilled pieces for readers.
  That was modelled (0b5e2165), and never built. It needed a new kind of file, with its own room, scrub, recovery and bequest. Rule 6 is one line in place of all that. Its price is that a stalled shard's bodies are logged twice, and that a followed log saves nothing.
- A new leader cannot simply send bare whatever its own log does not name. An earlier leader may have the naming entry, and be elected again. Hence the denials. They need no look at the log, since they show that ten never had the parcel.
- The first model took all denials at one instant, and so accepted them from any later term. Taken one by one, they fail: a deposed leader adds up those of bad disks that its successor has since repaired, and those of disks that were lost afterwards. It then sends the entry bare to a follower that is still in its term.
- The design said that vouching would not change. But of seven that are vouched for after a power cut, only those with the longest log are sound. If up to three have its last parcel, the rest are too few to deny it, and the group waits for ever. So a vouch makes a denial sound.
- The first build waited 5 ms for the tenth member, whatever the seventh had taken. At the peak a checkout still wrote 10.6 KB. On a busy machine the tenth is often later than that: 8.5 ms at the 90th percentile, in the next run.
- A leader may put off the round that lets it count its own sync. With five members stalled, a parcel then reached seven a tick late, and its commits waited as long again: 92 ms in a script. So that round is never put off for a parcel, at 22 messages for each sync.
  A count of ten does not need it, since nine followers are a majority by themselves. But when the count alone did without, that script still waited too long. Each write lets the round be put off anew, and parcels keep the writes coming.
- At first only a read from `now` waited for its hold before it took a timestamp. Any other first read could succeed, and leave its consumer just before a gap. `--seed 12429756022396 --story archive` found that.
- Over gRPC, `now` is a snapshot that the client takes first. On real processes under load `changes --after now` got 410, though every script passed. Hence the leader's 32 MiB.

## Measurements

Short runs of the peak on 32 cores, with builds running beside them. One binary had parcels on and off.

| parcels | bytes a checkout | all logs, MB/s | syncs a second | CPU, µs | carried |
|---|--:|--:|--:|--:|---|
| Off | 10,702 | 676 | 5,005 | 196 | No: the disk stalled |
| On | 7,316 | 398 | 9,303 | 173 | Yes |

Nine tenths of the parcels' bytes were named, and 21 of 3,314 parcels never reached ten in time. The seventh member took 28 ms at the median, and the tenth 30.
On a quiet machine, two shortened peaks with parcels had a median of 37 and 35 ms, winners' p99s of 81 and 110, and 6.7 KB. Two without had 50 and 80 ms, and 167 and 3,370.
**The waits in the table's runs say nothing**, since the machine's load was over 200. A parcel takes as long as any entry, so it adds to a commit's wait whenever that is longer than the votes and the timestamp.

On four cores at 16,000 a second, a decision leader was killed, 50 ms later a shard's leader, and then another. Nobody gave up, and the audit passed, also after killing every node.

## Costs

**Bytes.** 1.2 KB, and 5.3 ÷ 4, and a tenth of that for refused buyers, and three bytes in each head, make 2.7. A checkout then writes 7.2 KB, so **the shards must still save 1.7** to reach 5.5.

| case | cost |
|---|---|
| One or two members are away | Parcels wait for the slowest of the rest, or nearly. |
| Three to five are away, or a zone | Each remaining disk writes what it does now: 4.9 KB in all at most. Disks must still be sized for that. |
| Three are slow or far away, as over three regions | Nothing is saved. |
| A decision leader fails | One more round trip before its successor can send a follower an entry that it lacks, or give a shard's new leader its bodies. In the simulator that was 2 ms. Rebuilding took 3.8 µs a commit in one trial of `reed-solomon-simd`, and coding 0.11. |
| A member skips | It skips less far, and logs its live pieces. |
| A member is moved under load | The newcomer waits for the parcels up to its floor, twice. |
| The change feed has been read in the last day, or an archive is kept | Nothing is saved. To change that, the trail must keep pieces for a day, members must backfill their own, and a lender must attach bodies to entries that archives checksum. None of that is built. |
| Faults beyond the promises | Four disks must be there where one sufficed. With five empty disks *and* five members away, the last half second's bodies wait for two to return. |
| A power cut, after which members leave again before the leader has asked them | The leader may wait for eleven with floors, or six sound ones. Without parcels any seven would do. It logs an error after two seconds, and `vouch --rebooted` ends the wait. |

**Zones.** No zone is sure to hold a whole body any more. But ten pieces outlast the loss of a zone of up to six members, which is exactly when seven copies do.

**Privacy.** Pieces of refused buyers' bodies now reach the coordinators' disks, though no archive.

## Evidence

`python3 testing/models/pieces.py` takes five seconds, and with the argument `8` some minutes. Disks are lost without end, a minority at a time.

| search | result |
|---|---|
| Until the release, with moves, elections and denials: six members, any two pieces | Holds in 29,122 states |
| The same for eight members, any two pieces | Holds in 386,313 states |
| Twelve members and four pieces, with no election before the naming | Holds in 2,394 states |
| Denials one by one, while the leader is deposed: six members, and twelve | Holds in 1,201 and 220,309 states |
| The two histories, for twelve | Each appears without its rules, and neither with them |
| Fourteen weakened rules | Each breaks |

**The model assumes** that Raft, seals, floors and hearsay are right, and has them only as counts. It has one parcel.

**The simulator** checks after every turn that at most two good disks lack their piece of any parcel that has been on ten and is not released (`testing/sim/src/cluster/parcels.rs`). It goes by each replica's sealed log, and takes the coordinator's word for the release.
Only one routine seed in 200 has groups of twelve, so `cargo xtask sim --twelve` runs those alone. `testing/sim/tests/scripted/pieces.rs` has both histories, each number of holders after an election, a power cut and a vouch, and bursts of faults that fall within a parcel's life.

`testing/sim/tests/scripted/naming.rs` has the coordinator's rules, which have no model.

Sixty seeds of those bursts passed, and with a leader that sends live parcels bare, three of four failed.

**Only argued:** proofs of release; a newcomer's wait when its rounds overlap an election; and three or more machines that are resumed unnoticed from snapshots, whose denials pass for sound.
