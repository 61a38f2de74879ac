//! The evidence by which a replica comes back safely with an old or empty disk. The `guard` judges it.
//!
//! - `marks`: how far each member has been seen to go;
//! - `history`, `samples` and `forks`: telling whether two logs have parted;
//! - `tenures`: shutting out a member's former holders;
//! - `content`: what an entry holds;
//! - `losses`: what the group has gone on without;
//! - `quarantine`: when files that a start could not use may be deleted.

pub mod content;
pub mod forks;
pub mod history;
pub mod losses;
pub mod marks;
pub mod quarantine;
pub mod samples;
pub mod tenures;
