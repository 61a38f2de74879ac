//! Whether the group is *in use*: it has served since this machine booted, or every majority has a member that says so.
//!
//! Until then most of its disks may be from one backup, which only other groups can tell.

use ledgerline_model::Membership;
use ledgerline_protocol::Moment;

use super::evidence::Step;
use super::{Action, Guard, View};
use crate::basics::{Member, TICK};
use crate::consensus::election::LEASE_TICKS;

#[derive(Default)]
pub struct Service {
    /// By member, if it has said that the group is in use.
    words: [Option<Word>; Membership::MOST],
    /// The first tick since this process last stood still. A message that echoes an earlier one may be of any age.
    awake_since: u64,
    is_excused: bool,
}

#[derive(Clone, Copy)]
struct Word {
    /// In which the peer said so.
    life: u64,
    /// When it last spoke, if that is known.
    spoke_at: Option<Moment>,
    /// It said so then too. It stops if it is elected, and too few bear it out.
    is_repeated: bool,
}

impl Service {
    pub fn note_waking(&mut self, tick: u64) {
        self.awake_since = tick + 1;
    }

    pub fn forget_peer(&mut self, peer: Member) {
        self.words[peer.0] = None;
    }

    pub fn forget_peers(&mut self) {
        self.words = Default::default();
    }
}

impl Guard {
    pub fn is_excused(&self) -> bool {
        self.service.is_excused
    }

    pub(super) fn note_in_use(&mut self, step: &mut Step) {
        if self.detector.note_in_use() {
            step.act(Action::LogState);
        }
    }

    pub(super) fn note_victory(&mut self, view: &View) {
        if !self.are_enough_in_use(view) {
            self.detector.suspend_use();
        }
    }

    /// To be called before anything is added to the history. That this machine has not rebooted does not show that its leader serves.
    pub fn note_leaders_use(&mut self, leader: Member, term: u64) {
        if self.service.words[leader.0].is_none_or(|it| !it.is_repeated) {
            self.detector.note_unused_term(term);
        }
    }

    pub(super) fn forget_use(&mut self) {
        self.detector.forget_use();
        self.service.is_excused = false;
    }

    pub(super) fn hear_of_use(
        &mut self,
        from: Member,
        is_in_use: bool,
        is_excused: bool,
        step: &mut Step,
    ) {
        let (view, service) = (step.view, &mut self.service);
        service.is_excused |= is_excused;
        let word = &mut service.words[from.0];
        let (life, earlier) = (view.life_of(from), word.map(|it| it.life));
        let spoke_at = (view.links[from.0].answers.echo >= service.awake_since).then_some(view.now);
        *word = (is_in_use || earlier == Some(life)).then_some(Word {
            life,
            spoke_at,
            is_repeated: is_in_use,
        });
        let has_rebooted = earlier.is_some() && word.is_none();
        if is_in_use && (view.raft().leader() == Some(from) || self.are_enough_in_use(view)) {
            self.note_in_use(step);
        } else if has_rebooted && view.is_leader() && !self.are_enough_in_use(view) {
            // They may have had terms without it. Only a new leader holds its log against the other groups.
            step.act(Action::Resign);
            step.act(Action::ExpectNoLeader);
        }
    }

    /// Each message passes it on, so it outlasts this leader. It is not logged, so it does not outlast the boot.
    pub(super) fn excuse(&mut self, step: &mut Step) {
        self.service.is_excused = true;
        step.act(Action::KeepSetAside);
        step.act(Action::Greet);
    }

    /// Fewer may have been away while the others made commits, and then went back to old disks.
    fn are_enough_in_use(&self, view: &View) -> bool {
        // One that is silent may have rebooted since it spoke.
        let words = view.peers().filter_map(|peer| self.service.words[peer.0]?.spoke_at);
        let peers = words.filter(|&at| view.now - at <= TICK * LEASE_TICKS as u32);
        let in_use = peers.count() + usize::from(self.detector.has_been_in_use());
        view.quorums().meets_every_quorum(in_use)
    }
}
