//! Coming back safely with an old or empty disk, which Raft assumes away.
//!
//! - `detector`: judging whether a disk has gone back or a log has forked;
//! - `rejoin`, `hearsay` and `marks`: finding out what this replica may have forgotten;
//! - `muster`: whether a shard should go on by the word of the decision groups;
//! - `history`, `samples` and `forks`: telling whether two logs have parted;
//! - `tenures`: shutting out a member's former holders;
//! - `content`: what an entry holds;
//! - `losses`: what the group has gone on without;
//! - `quarantine`: when files that a start could not use may be deleted.

pub mod content;
pub mod detector;
pub mod forks;
pub mod hearsay;
pub mod history;
pub mod losses;
pub mod marks;
pub mod muster;
pub mod quarantine;
pub mod rejoin;
pub mod samples;
pub mod tenures;
