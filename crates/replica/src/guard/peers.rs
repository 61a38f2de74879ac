//! When what a peer says, or has said, no longer counts. The rules are in `tenures` and `hearsay`.

use ledgerline_model::Timestamp;

use super::evidence::Step;
use super::{Action, Guard, View};
use crate::basics::Member;
use crate::rollback::tenures::Tenures;

impl Guard {
    pub fn tenures(&self) -> Tenures {
        self.tenures
    }

    /// How many rejoining lives this one has answered.
    pub fn rejoins(&self) -> u64 {
        self.hearsay.rejoins()
    }

    /// Another node has been given its member.
    pub fn has_successor(&self, view: &View) -> bool {
        self.tenures.of(view.me()) > view.tenure().since
    }

    /// Of this replica, and of a peer that gives that as its tenure.
    pub(super) fn are_present_holders(&self, peer: Member, theirs: Timestamp, view: &View) -> bool {
        theirs == self.tenures.of(peer)
            && theirs == view.group.tenure(peer.0).since
            && !self.has_successor(view)
    }

    pub(super) fn note_tenures(&mut self, theirs: Tenures, step: &mut Step) {
        for member in theirs.later_than(self.tenures) {
            if member.0 >= step.view.links.len() {
                return;
            }
            self.tenures.adopt(member, &theirs);
            self.detector.forget_generation(member);
            step.act(Action::LogGenerations);
            if member != step.view.me() {
                self.service.forget_peer(member);
                step.act(Action::ForgetHolder(member));
            }
        }
    }

    pub(super) fn note_rejoins(&mut self, from: Member, rejoins: u64, step: &mut Step) {
        let view = step.view;
        let is_news = self.hearsay.is_news(from, view.life_of(from), rejoins);
        let awaits_acknowledgments =
            view.is_leader() && view.raft().log().committed() < view.last_index();
        if is_news && (view.may_go_unasked() || awaits_acknowledgments) {
            for peer in view.peers().filter(|&peer| peer != from) {
                step.act(Action::RenewLink(peer));
            }
        }
    }
}
