//! Coming back safely with an old or empty disk, which Raft assumes away.
//!
//! - `rejoin`, `hearsay` and `marks`: finding out what this replica may have forgotten;
//! - `muster` and `refounding`: going on by the word of the decision groups, if it is a shard;
//! - `history`, `samples` and `forks`: telling whether two logs have parted;
//! - `tenures`: shutting out a member's former holders;
//! - `content`: what an entry holds;
//! - `losses`: what the group has gone on without;
//! - `quarantine`: when files that a start could not use may be deleted.

pub mod content;
pub mod forks;
pub mod hearsay;
pub mod history;
pub mod losses;
pub mod marks;
pub mod muster;
pub mod quarantine;
pub mod refounding;
pub mod rejoin;
pub mod samples;
pub mod tenures;
