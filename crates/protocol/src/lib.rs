//! What nodes say to each other, and how an application's request becomes branches.
//!
//! Everything here is plain data, shared by the state machines and by the layer that drives them.

mod binding;
mod calendar;
mod census;
pub mod changes;
mod check;
pub mod closing;
pub mod codec;
pub mod distances;
pub mod endorsement;
mod feed;
mod frame;
mod gathered;
pub mod growth;
mod hash_map;
mod lag;
mod layout;
pub mod lending;
mod lengthening;
mod message;
mod names;
pub mod notes;
mod order;
mod pin;
mod plan;
pub mod pledge;
mod prefetch;
pub mod probe;
mod registrar;
mod replan;
mod request;
mod seen;
mod succession;
pub mod tally;
mod time;
mod timer;
pub mod timing;
mod tuning;
mod window;
pub mod work;

pub use calendar::DateQuestion;
pub use census::{
    AboutCensus, Absence, CatalogsCall, CensusRound, Condition, LaterLayout, NodeReport,
    Recollection, ReplicaReport,
};
pub use feed::{Commit, Extent, FeedOffset, Fence, KnownLeader, Page, PageSize, WritesHash};
pub use frame::{FrameWriter, send_reply};
pub use gathered::{Gathered, Readings};
pub use hash_map::{HashMap, Seed, seed_hash_maps_at_random};
pub use lag::Lag;
pub use layout::{AboutLayout, EncodedLayout, LayoutMark};
pub use ledgerline_model::{ContentDigest, Risk};
pub use message::{
    Decision, Detour, Finish, Frame, Inquiry, Links, Message, ORPHANS_AT_ONCE, Outbox, Prepare,
    ReadFailure, Reply, ShardMemory, ShardRead, Stamps, ToCoordinator, ToShard, Vote,
};
pub use names::{AttemptId, EntryTag, Leader, Nonce, TxnKey};
pub use order::{Order, StampedOrder};
pub use pin::PinOrder;
pub use plan::{Branch, BranchBody, CommitPlan, ReadPart, ReadPlan, Step};
pub use prefetch::{prefetch, prefetch_range};
pub use request::{
    Admin, Credential, MissingStore, REMOVALS, Registry, Request, RequestId, Resolves, Response,
    Unavailable, removals,
};
pub use seen::Seen;
pub use succession::{AboutSuccession, CopyCursor, HeirReport, Parcel, Scanned, Seal, Supply};
pub use time::{Clock, Every, Lead, Moment, StopwatchReading};
pub use timer::{Timer, TimerOffer};
pub use tuning::Tuning;
pub use window::{ClientWindow, ClientWindows};
