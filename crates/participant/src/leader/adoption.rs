//! The last step of a takeover that does without some decision groups: it claims their parked intents' keys.

use std::collections::VecDeque;

use ledgerline_protocol::{AttemptId, probe};
use ledgerline_replica::Fetches;
use ledgerline_storage::{Fault, Pins};

use super::holders::Holders;
use super::{Context, Keys};
use crate::Key;
use crate::branch::effect::Intent;
use crate::locks::{Claim, Owner};
use crate::mvcc::{version::Counter, view::View};

#[derive(Default)]
pub struct Adoption {
    intents: VecDeque<(AttemptId, Intent)>,
    /// How many of the first one's effects have been claimed.
    claimed: usize,
    pins: Pins,
    is_fetching: bool,
}

impl Adoption {
    pub fn push(&mut self, attempt: AttemptId, intent: Intent) {
        self.intents.push_back((attempt, intent));
    }

    pub fn is_done(&self) -> bool {
        self.intents.is_empty()
    }

    /// Does one slice. Returns whether it could use another at once.
    pub(super) fn resume(
        &mut self,
        keys: &mut Keys,
        holders: &mut Holders,
        fetches: &mut Fetches,
        cx: &Context,
    ) -> Result<bool, Fault> {
        self.is_fetching = self.is_fetching && fetches.pop_fetched().is_none();
        let view = View::new(cx.setup, cx.replica.table(), &mut keys.totals);
        while let Some((_, intent)) = self.intents.front().filter(|_| !self.is_fetching) {
            for effect in intent.effects().skip(self.claimed) {
                let claim = effect.kind.claim();
                let look_up = || match claim {
                    Some(Claim::Add(_)) => {
                        view.newest(&Key::from_bytes(effect.key), |it| Counter::of(&it))
                    }
                    _ => Ok(None),
                };
                let counter = match self.pins.lend(look_up) {
                    Err(Fault::Miss(mut miss)) => {
                        self.pins.add(&mut miss, usize::MAX);
                        fetches.wait(Owner::REPLAY.ticket, miss);
                        self.is_fetching = true;
                        return Ok(false);
                    }
                    found => found?.unwrap_or_default(),
                };
                if let Some(claim) = claim {
                    keys.locks.claim(intent.owner, effect.key, claim, counter);
                }
                (self.claimed, self.pins) = (self.claimed + 1, Pins::default());
                if view.pause_if_due().is_err() {
                    return Ok(true);
                }
            }
            probe!("a new shard leader claims a parked intent");
            let (attempt, intent) = self.intents.pop_front().expect("it was just seen");
            keys.picking.note_adoption(attempt.group, &intent);
            holders.insert(attempt, intent, None, cx.now);
            self.claimed = 0;
        }
        Ok(false)
    }
}
