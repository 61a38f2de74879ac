//! What nodes say to each other, and how an application's request becomes branches.
//!
//! Everything here is plain data, shared by the state machines and by the layer that drives them.

mod canonical;
mod check;
pub mod codec;
mod feed;
mod gathered;
mod message;
mod plan;
pub mod probe;
mod request;
mod time;
mod tuning;
pub mod work;

pub use feed::{Commit, Fence, Page, Place, WritesHash};
pub use gathered::Gathered;
pub use message::{
    AttemptId, Decision, Finish, Inquiry, Leader, Message, Outbox, ReadFailure, Readings, Reply,
    ShardRead, Stage, Stamps, ToCoordinator, ToShard,
};
pub use plan::{Branch, BranchBody, CommitPlan, ReadPart, ReadPlan, Step, TxnKey};
pub use request::{Admin, Registry, Request, RequestId, Response, Unavailable};
pub use time::{Clock, Every, Moment};
pub use tuning::Tuning;

/// Hashes alike in every process, so that a simulated run replays exactly.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
