//! The ids of attempts that a decision leader left here when it died. Its successor has never heard of them.
//!
//! As a rule such a commit is sent again at once. If no branch of it has come within [`ORPHAN_GRACE`], its
//! caller may only be looking it up. So the shard names it to the group, whose leader logs an abort.
//! Nothing is acknowledged: the ids go to two members in each of a few rounds, as inquiries do.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_model::{GroupId, layout::ClusterVersion};
use ledgerline_protocol::timing::{INQUIRE_AGAIN_AFTER, ORPHAN_GRACE};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{AttemptId, Moment, ORPHANS_AT_ONCE, ToCoordinator, TxnKey, probe};

use super::{Context, inquiry::member_for, session::Sessions};

/// They reach every member of the largest group.
const ROUNDS: usize = 6;
/// More than the decision leaders' windows let a shard hold. Any more are left to `resolve`.
const MOST: usize = 1 << 16;
/// The estimated cost of keeping or naming one.
const ORPHAN_WORK: Work = 100;

#[derive(Default)]
pub struct Orphans {
    /// When each was left. One that has been forgotten and left again starts afresh.
    left: BTreeMap<TxnKey, Moment>,
    /// Those that are next named in each round, in the order in which they are due.
    rounds: [VecDeque<Orphan>; ROUNDS],
}

struct Orphan {
    txn: TxnKey,
    group: GroupId,
    left: Moment,
    due: Moment,
}

impl Orphans {
    /// The attempt's group has answered an inquiry: it never committed.
    pub fn note(&mut self, attempt: AttemptId, txn: TxnKey, sessions: &Sessions, now: Moment) {
        let has_room = self.rounds.iter().map(VecDeque::len).sum::<usize>() < MOST;
        if attempt.term < sessions.term_of(attempt.group) && has_room {
            work::charge(ORPHAN_WORK);
            self.left.insert(txn, now);
            let due = now + ORPHAN_GRACE;
            self.rounds[0].push_back(Orphan { txn, group: attempt.group, left: now, due });
        }
    }

    /// A branch of that id has come, so a leader knows of it.
    pub fn forget(&mut self, txn: TxnKey) {
        self.left.remove(&txn);
    }

    /// Returns false if none is due.
    pub fn name_some(&mut self, cx: &mut Context) -> bool {
        let is_due = |it: &VecDeque<Orphan>| it.front().is_some_and(|it| it.due <= cx.now);
        let Some(round) = self.rounds.iter().position(is_due) else { return false };
        let (group, mut txns) = (self.rounds[round][0].group, Vec::new());
        for _ in 0..ORPHANS_AT_ONCE {
            let goes = |it: &mut Orphan| it.due <= cx.now && it.group == group;
            let Some(orphan) = self.rounds[round].pop_front_if(goes) else { break };
            work::charge(ORPHAN_WORK);
            if self.left.get(&orphan.txn) == Some(&orphan.left) {
                txns.push(orphan.txn);
                match self.rounds.get_mut(round + 1) {
                    Some(next) => {
                        next.push_back(Orphan { due: cx.now + INQUIRE_AGAIN_AFTER, ..orphan })
                    }
                    None => self.forget(orphan.txn),
                }
            }
        }
        let version = cx.setup.topology.layout().versions.active;
        if !txns.is_empty() && version >= ClusterVersion::ORPHANS {
            probe!("a shard names ids that a decision leader has left");
            let members =
                (2 * round..2 * round + 2).filter_map(|it| member_for(it, group, cx.setup));
            cx.out
                .extend(members.map(|it| (it, ToCoordinator::Orphans(group, txns.clone()).into())));
        }
        true
    }
}
