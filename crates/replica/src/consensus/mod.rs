//! Agreeing on the log: what Raft leaves open about leaders and messages.
//!
//! - `raft`: the library, and all that is done to its insides;
//! - `entries`: the part of the log that is in memory, as `raft-rs` reads it;
//! - `election`, `effort` and `leadership`: standing, handing over, and confirming that a leader still leads;
//! - `link`: what a replica knows of each peer, and the envelopes that pass between them;
//! - `own_sync`: when a leader may count its own sync;
//! - `pulse`: which ticks a replica sleeps through;
//! - `bundling`: which follower a busy leader writes to less often;
//! - `callers`: other groups' questions, which only a leader that still leads may answer;
//! - `by_member`: encoding one value for each member.

pub mod bundling;
pub mod by_member;
pub mod callers;
pub mod effort;
pub mod election;
pub mod entries;
pub mod leadership;
pub mod link;
pub mod own_sync;
pub mod pulse;
pub mod raft;
