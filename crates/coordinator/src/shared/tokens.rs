//! Which tokens are in force, as of this node's latest copy of the registry.
//!
//! The coordinator that takes a commit checks its token, but cannot call it back from a link that
//! delays it. So the leader checks again, up to the instant at which it proposes the commit.
//! The API layer fetches the registry several times a second, and the gateway sees it pass.

use std::collections::BTreeSet;

use ledgerline_protocol::timing::TOKEN_LEASE;
use ledgerline_protocol::{CommitPlan, Credential, EntryTag, Moment, Registry, removals};

#[derive(Default)]
pub struct Tokens {
    /// The copy has every change that was made before this.
    asked: Moment,
    entries: BTreeSet<EntryTag>,
    removals: u64,
}

impl Tokens {
    pub fn learn(&mut self, registry: &Registry, asked: Moment) {
        if asked >= self.asked {
            let entries = registry.keys().map(|name| EntryTag::of(name)).collect();
            *self = Self { asked, entries, removals: removals(registry) };
        }
    }

    /// Outcomes must be had without the catalog, so a `resolve` is refused only on this evidence.
    pub fn is_revoked(&self, token: Credential) -> bool {
        self.removals > token.removals && !self.entries.contains(&token.tag)
    }

    pub fn allow(&self, plan: &CommitPlan, now: Moment) -> bool {
        plan.token.is_none_or(|it| now - self.asked < TOKEN_LEASE && self.entries.contains(&it))
    }
}
