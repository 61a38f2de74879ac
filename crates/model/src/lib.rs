//! The words that clients and servers share: ids, operations, outcomes, limits and topology.
//!
//! Nothing here does I/O or knows how a transaction is carried out.

pub mod access;
pub mod cluster;
pub mod doc;
mod id;
pub mod json;
pub mod kv;
pub mod ledger;
pub mod limits;
mod membership;
mod outcome;
pub mod overview;
mod read;
pub mod status;
mod text;
mod topology;
mod transaction;

pub use id::{AppId, GroupId, NodeId, Term, Timestamp, TxnId};
pub use json::Json;
pub use limits::Limits;
pub use membership::Membership;
pub use outcome::{Invalid, Outcome, Reason, Rejection};
pub use read::{Answer, Page, Query, Read, ReadRequest, ReadResponse, Versioned};
pub use text::Text;
pub use topology::{Group, GroupKind, Store, Topology, partition_hash};
pub use transaction::{Action, Basis, Condition, Op, StoreKind, Transaction};
