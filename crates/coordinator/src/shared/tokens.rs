//! Which tokens are in force, as of this node's latest copy of the registry.
//!
//! The coordinator that takes a commit checks its token, but cannot call it back from a link that
//! delays it. So the leader checks again, up to the instant at which it proposes the commit.
//! The API layer fetches the registry several times a second, and the gateway sees it pass.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::access::{Grant, Permission, TokenId, app_id};
use ledgerline_model::{AppId, Op, Operation, form::require, timer::Setter};
use ledgerline_protocol::timing::{TOKEN_LEASE, TOKEN_SETTLING};
use ledgerline_protocol::{CommitPlan, Credential, EntryTag, Moment, Registry, removals};

#[derive(Default)]
pub struct Tokens {
    /// The copy has every change that was made before this.
    asked: Moment,
    entries: BTreeSet<EntryTag>,
    removals: u64,
    /// Of all of an application's tokens together.
    permissions: BTreeMap<AppId, Vec<Permission>>,
    stolen: BTreeSet<TokenId>,
    is_loaded: bool,
}

impl Tokens {
    pub fn learn(&mut self, registry: &Registry, asked: Moment) {
        if asked < self.asked {
            return;
        }
        let entries = registry.keys().map(|name| EntryTag::of(name)).collect();
        if entries != self.entries {
            self.stolen = registry.keys().filter_map(|name| TokenId::stolen_in(name)).collect();
            self.permissions.clear();
            for (_, grant) in registry.iter().filter_map(|(name, it)| Grant::in_entry(name, it)) {
                self.permissions.entry(app_id(&grant.app)).or_default().extend(grant.permissions);
            }
        }
        (self.asked, self.entries, self.removals) = (asked, entries, removals(registry));
        self.is_loaded = true;
    }

    /// Whether the application could still send these, as it could when it put them in a timer, and no thief did that.
    /// `None` while the copy is too old to tell.
    pub fn still_allow(&self, setter: Setter, ops: &[Op], now: Moment) -> Option<bool> {
        if setter.token.is_some_and(|it| self.stolen.contains(&it)) {
            return Some(false);
        }
        let permissions = self.permissions.get(&setter.app).map_or(&[][..], Vec::as_slice);
        let is_allowed = |op: &Op| {
            let has =
                |right, name: &str| permissions.iter().any(|it| it.allows(right, &op.store, name));
            op.action.needs(|right, name| require(has(right, name), "token", "lacks it")).is_ok()
        };
        let allows = self.removals == 0 || ops.iter().all(is_allowed);
        let oldest = if allows { TOKEN_LEASE } else { TOKEN_SETTLING };
        (self.is_loaded && now - self.asked < oldest).then_some(allows)
    }

    /// Outcomes must be had without the catalog, so a `resolve` is refused only on this evidence.
    pub fn is_revoked(&self, token: Credential) -> bool {
        self.removals > token.removals && !self.entries.contains(&token.tag)
    }

    pub fn allow(&self, plan: &CommitPlan, now: Moment) -> bool {
        plan.token.is_none_or(|it| now - self.asked < TOKEN_LEASE && self.entries.contains(&it))
    }
}
