//! What every operation and every read says about itself, beside its definition.
//!
//! Implementations match without wildcards, so the compiler objects if a new variant is left out.

use serde::{Deserialize, Serialize};

use crate::Limits;
use crate::access::Right;
use crate::content::Content;
use crate::form::Checked;

pub trait Operation: Sized {
    /// Everything that can be wrong with it on its face, but for its JSON texts.
    fn check(&self, limits: &Limits) -> Checked;

    /// Checks its JSON texts, and gives it again with canonical ones, unless it has those.
    fn respelled(&self, limits: &Limits) -> Checked<Option<Self>>;

    /// Adds its name in the HTTP API and all of its fields. Outcomes keep the digest, so this never changes.
    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content;

    fn risk(&self, leg: usize) -> Risk;

    /// Shows `allow` each right that it needs in its own store, with the partition or account.
    fn needs(&self, allow: impl Fn(Right, &str) -> Checked) -> Checked;
}

/// The same for a read, which needs [`Right::Read`] on its partition.
pub trait Question: Sized {
    fn check(&self, limits: &Limits) -> Checked;

    fn respelled(&self, limits: &Limits) -> Checked<Option<Self>>;

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content;
}

/// How likely an operation is to lose a race, judged by its form alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Risk {
    /// It adds to a counter without bounds, or credits an account.
    #[default]
    None,
    Write,
    GuardedDocument,
    Funds,
    Stale,
    GuardedKey,
    /// A claim whose seats have yet to be picked. It needs cluster version 18.
    Claim,
}
