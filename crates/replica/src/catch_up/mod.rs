//! Bringing a replica that was left behind up to date. It takes part at once, and is *hollow* until it has caught up
//! (see `replica::hollow`).
//!
//! - `archiving` and `gap`: it catches up with the entries that it missed, if a peer has kept them;
//! - `transfer`, `uploads` and `large_state`: and otherwise by copying a table and its owner's state;
//! - `replacing` and `check`: deleting the old files first, if the copy would not fit beside them;
//! - `large_entry`: sending an entry in pieces, so that heartbeats do not wait behind it;
//! - `pacing`: fetching such pieces, and those of a copy, without jamming a slow link.

pub mod archiving;
pub mod check;
pub mod gap;
pub mod large_entry;
pub mod large_state;
pub mod pacing;
pub mod replacing;
pub mod transfer;
pub mod uploads;
