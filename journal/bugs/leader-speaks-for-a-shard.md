# A decision leader dropped commits that their shard had not logged

**Found** by an independent review of the design, from reading.

**How it showed.** In the simulator: seven of twelve disks are lost, three more members are away, and an operator vouches so that the group can elect a leader.
Two seconds later the leader drops a shard's last commits from its feed. The three return with enough pieces to rebuild them all, and the shard halts all the same.
That takes a loss beyond the guarantees. But a slip in the parcels' bookkeeping would have had the same effect, with no loss at all.

**Cause.** When a parcel seemed gone, `relogging.rs` logged `Record::Logged`, which is the shard's own word that it has its feed up to there. That also dropped every earlier commit, whole ones too.
"Gone" rests on denials, which may be false, and came at once for a parcel that the replica no longer listed. A leader that applies more slowly than its followers can see that with no fault.

**Fix.** The commit stays, and the leader goes on asking for pieces. After two seconds it reports `Halt::MissingBodies`, so `status` says what to do and the alert fires. The report ends by itself when pieces return, or the shard logs the commit.
Only `vouch --accept-loss` for that leader gives the parcel up. Even then nothing leaves the feed: the lost bodies are logged as bytes that cannot be decoded. The shard replays what comes before them, and halts with the id of the transaction that it lacks.

| option | why not |
|---|---|
| Take the vouch that let the group elect a leader as consent | The operator had not been told of these commits, and the away members may return. |
| After the vouch, log `Logged` as before | It drops whole commits that lie earlier in the feed, and the shard cannot name what it lost. |
| A record that marks a body as lost | It needs a new version, and gives the same halt. |

**Cost.** One more vouch after such a loss. Until then the group's log cannot be cut, and it refuses commits once that is full. The `ledgerline` of 0.4 cannot read the status of a leader in this state.

**Tests.** `naming::commits_with_too_few_pieces_are_kept_until_more_pieces_return`, [a changed one](../corrected-checks/a-vouch-for-missing-bodies.md), and the planted `missing-bodies-given-up-unasked`.
