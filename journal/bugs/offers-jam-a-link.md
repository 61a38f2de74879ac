# A repeated offer of a table jammed a slow link

**How it showed.** On a link of 100 Mbit/s, a coordinator that needed a copy never got it, and the group that depended on it stopped. No answer was wrong.

**Cause.** An offer carried the group's whole state, which has every commit that a shard has yet to log: 8 MB here. The request was repeated every 200 ms, and each repetition put another offer in the queue.

**Fix.** See `crates/replica/src/catch_up/pacing.rs`.

- A state of over 64 KiB is left out of the offer, and fetched in chunks like a run.
- Every message says which of the receiver's ticks its sender has heard of, and links keep messages in order. So a source can tell a request that has crossed its answer from one whose answer was lost, and answers only the second.
- Chunks begin at 64 KiB, and grow only while they come quickly, as the pieces of a large entry do.

Every message of the replica that is sent again was checked. Five can be large, and all now follow that rule: an offer, a chunk of a table, a chunk of an archive, a piece of an entry, and an append
with which Raft probes a follower at every heartbeat. The others have a few hundred bytes, and go at most once a tick.

**Tests.** `testing/sim/tests/scripted/slow_links.rs`.

**Cost.** A copy takes three more round trips to reach its full chunk size, and a lost chunk one more to be sent again. Three messages have a new field, within the unreleased peer protocol 6.

**Who tried to break it.** An independent check read it for an answer that is withheld for ever, and for a state that is installed with another offer's runs, and found neither. It tried no slow link.
