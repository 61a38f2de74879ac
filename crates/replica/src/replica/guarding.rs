//! Shows the [`guard`](crate::guard) its evidence, and carries out its actions.

use std::io;

use ledgerline_model::Term;
use ledgerline_storage::{Disk, Fault, Job, Lane, directory, tenure};
use raft::StateRole;

use super::Replica;
use super::leadership::STALL;
use crate::basics::Member;
use crate::guard::{Act, Action, Evidence, View};
use crate::job::Finished;
use crate::message::Message;
use crate::rollback::forks::OwnLog;

/// A method would borrow the whole replica, and with it the guard.
macro_rules! view {
    ($it:expr) => {
        View {
            group: &$it.group,
            tuning: &$it.tuning,
            log: OwnLog { raft: &$it.raft, me: $it.me, synced: $it.synced_position() },
            links: &$it.links,
            ticks: $it.time.ticks(),
            now: $it.time.now(),
            unix_ms: $it.time.unix_ms(),
            is_hollow: $it.is_hollow(),
            is_whole: $it.is_whole(),
            is_restored: $it.checkpoints.is_restored(),
            is_stalled: $it.disk_wait() >= STALL,
            recent_write: $it.recent_write(),
            is_logging_generations: $it.is_logging_generations(),
            sealed: $it.persistence.sealed_seats(&$it.log),
        }
    };
}

impl Replica {
    #[inline]
    pub(super) fn view(&self) -> View<'_> {
        view!(self)
    }

    #[inline]
    pub(super) fn may(&self, act: Act) -> bool {
        self.guard.may(act, &self.view())
    }

    pub(super) fn observe(&mut self, evidence: Evidence) {
        self.accepts(evidence);
    }

    /// For evidence that the guard may refuse.
    pub(super) fn accepts(&mut self, evidence: Evidence) -> bool {
        let view = view!(self);
        let response = self.guard.observe(evidence, &view, &mut self.rng);
        response.actions.into_iter().for_each(|action| self.carry_out(action));
        !response.is_refused
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Resume(sequel) => self.observe(Evidence::Sequel(sequel)),

            Action::EnterTerm(Term(term)) if term > self.raft.term() => self.raft.follow_in(term),
            Action::EnterTerm(_) => {}
            Action::Rejoin(Term(term)) => {
                self.raft.follow_in(self.raft.term().max(term));
                self.raft.spend_vote();
            }
            Action::StepDown => self.raft.step_down(),
            Action::Resign if self.raft.role() == StateRole::Follower => {}
            Action::Resign => {
                self.raft.step_down();
                self.raft.drop_messages();
            }
            Action::ForgetPromises => {
                self.raft.step_down();
                self.raft.drop_messages();
                self.output.messages.clear();
                self.persistence.forget_promises();
            }
            Action::ExpectNoLeader => self.expect_no_leader(),
            Action::Found => {
                self.raft.seize_next_term();
                self.note_victory();
                self.raft.send_appends();
            }

            Action::BeginNewLife => self.begin_new_life(),
            Action::Greet => self.introduce(),
            Action::Correct(peer) => self.correct(peer),
            Action::RenewLink(peer) => {
                self.renew_link(peer);
                self.repeat_unanswered(peer);
            }
            Action::ForgetHolder(member) => self.forget_holder(member),
            Action::Ask(nonce) => self.send_to_all(|| Message::Ask { nonce }),
            Action::AskWhoKeeps => self.send_to_all(|| Message::WhoKeeps),
            Action::Answer { to, nonce, answer } => {
                let message = match (self.parcels.last_free_index(), self.guard.limit(&self.view()))
                {
                    (last_free_index, Some(limit)) => {
                        Message::AnswerUnderALimit { nonce, answer, last_free_index, limit }
                    }
                    (u64::MAX, None) => Message::Answer { nonce, answer },
                    (last_free_index, None) => {
                        Message::AnswerAmidParcels { nonce, answer, last_free_index }
                    }
                };
                self.send(to, message);
            }
            Action::Report(report) => self.send_to_all(|| Message::Leaderless(report)),
            Action::Invite(guest, era) => self.send(guest, Message::Invite(era)),
            Action::Tell { dispute, is_a_witness } => {
                self.send_to_all(|| Message::Dispute { dispute, is_a_witness });
            }
            Action::Plead { to, ballot, dispute } => {
                self.send(to, Message::Plea { ballot, dispute })
            }

            Action::LogState => self.log_durable_state(),
            Action::LogGenerations => self.log_generations(),
            Action::DisownRival => self.disown_rival(),
            Action::DropKeptWitness => self.run_before_next_frame(tenure::drop_kept_witness),
            Action::ForgetOverruling => self.run_before_next_frame(directory::forget_overruling),
            Action::Condemn { why, is_overruled } => self.condemn(why, is_overruled),
            Action::NoteLoss(cause) => self.note_loss(cause),
            Action::KeepSetAside => self.keep_set_aside(),
            Action::GoOnFromTable => self.go_on_from_the_table(),
        }
    }

    /// The peer may have dropped this replica's question.
    pub(super) fn ask_again(&mut self, peer: Member) {
        if let Some(nonce) = self.guard.question(&self.view()) {
            self.send(peer, Message::Ask { nonce });
        }
    }

    fn run_before_next_frame(&mut self, chore: fn(&dyn Disk) -> io::Result<()>) {
        let disk = self.disk.clone();
        self.spawn_chores([Job::new(Lane::Log, move || chore(&*disk))]);
    }

    fn condemn(&mut self, why: &'static str, is_overruled: bool) {
        let disk = self.disk.clone();
        let job = Job::new(Lane::Log, move || {
            match is_overruled {
                true => directory::condemn_as_overruled(&*disk)?,
                false => directory::condemn(&*disk)?,
            }
            Err::<(), _>(Fault::Damaged(why.into()))
        });
        self.spawn(job, |()| Finished::Chore);
    }
}
