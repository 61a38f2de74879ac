//! Bringing a replica that was left behind up to date.
//!
//! - `hollow`: it takes part at once, and catches up meanwhile;
//! - `archiving` and `gap`: it does that with the entries that it missed, if a peer has kept them;
//! - `transfer` and `large_state`: and otherwise by copying a table and its owner's state;
//! - `replacing`: deleting the old files first, if the copy would not fit beside them;
//! - `large_entry`: sending an entry in pieces, so that heartbeats do not wait behind it;
//! - `pacing`: fetching such pieces, and those of a copy, without jamming a slow link.

pub mod archiving;
pub mod gap;
pub mod hollow;
pub mod large_entry;
pub mod large_state;
pub mod pacing;
pub mod replacing;
pub mod transfer;
