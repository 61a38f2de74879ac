//! Agreeing on the log: Raft, and what it leaves open about time.
//!
//! - `raft`: the library, and all that is done to its insides;
//! - `entries`: the part of the log that is in memory, as `raft-rs` reads it;
//! - `raft_message`: its messages, as they are sent;
//! - `election` and `effort`: when to stand, and when a late leader is excused;
//! - `pulse`: which ticks a replica sleeps through;
//! - `by_member`: encoding one value for each member.

pub mod by_member;
pub mod effort;
pub mod election;
pub mod entries;
pub mod pulse;
pub mod raft;
pub mod raft_message;
