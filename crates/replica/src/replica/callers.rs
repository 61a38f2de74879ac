//! Other groups' roll calls, until this leader may answer them.
//!
//! A leader that has been deposed unawares would answer from a log that lacks its successor's entries.
//! So it first hears from a majority, in a round that began after the question came.

use std::collections::BTreeMap;

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::Nonce;

use super::Replica;
use crate::basics::Round;

/// The latest question of each member of each group.
#[derive(Default)]
pub struct Callers(BTreeMap<(NodeId, GroupId), (Nonce, Round)>);

impl Callers {
    /// A repeat keeps the first round, which may take longer than the time between repeats.
    pub fn push(&mut self, from: NodeId, group: GroupId, nonce: Nonce, replica: &mut Replica) {
        if self.0.get(&(from, group)).is_none_or(|(known, _)| *known != nonce) {
            self.0.insert((from, group), (nonce, replica.confirm()));
        }
    }

    pub fn pop_confirmed(&mut self, replica: &Replica) -> Option<(NodeId, GroupId, Nonce)> {
        let is_due = |round: Round| replica.is_serving() && round <= replica.confirmed();
        let ((from, group), (nonce, _)) = self.0.extract_if(.., |_, it| is_due(it.1)).next()?;
        Some((from, group, nonce))
    }
}
