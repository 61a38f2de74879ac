//! The words that clients and servers share: ids, operations, outcomes, limits and topology.
//!
//! Nothing here does I/O or knows how a transaction is carried out.

pub mod access;
mod action;
mod by_number;
mod change;
pub mod cluster;
mod cluster_text;
mod condition;
mod content;
mod date;
mod digest;
pub mod doc;
pub mod export;
pub mod form;
mod id;
mod invalid;
pub mod json;
pub mod kv;
pub mod layout;
pub mod ledger;
pub mod limits;
pub mod loss;
mod membership;
mod operation;
mod outcome;
pub mod overview;
mod read;
mod scan;
pub mod status;
mod store_kind;
mod text;
pub mod timer;
mod topology;
mod transaction;
mod upgrade;

pub use action::{Action, Op};
pub use by_number::{ByGroup, ByNode, ByNumber, Number};
pub use change::{Changes, Committed};
pub use condition::Condition;
pub use date::Date;
pub use digest::ContentDigest;
pub use id::{AppId, GroupId, NodeId, Term, Timestamp, TxnId};
pub use invalid::Invalid;
pub use json::Json;
pub use layout::{Group, GroupKind};
pub use limits::Limits;
pub use membership::Membership;
pub use operation::{Operation, Question, Risk};
pub use outcome::{Outcome, Reason, Rejection};
pub use read::{Answer, Page, Query, Read, ReadRequest, ReadResponse, Versioned};
pub use scan::Scan;
pub use store_kind::StoreKind;
pub use text::Text;
pub use topology::{Store, Topology, partition_hash};
pub use transaction::{Basis, Transaction};
