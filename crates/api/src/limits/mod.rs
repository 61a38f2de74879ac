//! Bounds on the connections, memory and work that callers can take from a node.

pub mod accept;
pub mod answers;
pub mod apart;
pub mod batched;
pub mod costly;
pub mod crowd;
pub mod frames;
pub mod held;
pub mod shares;
pub mod stranger;
pub mod unread;
pub mod uploads;
