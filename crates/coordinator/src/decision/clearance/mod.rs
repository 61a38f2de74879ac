//! Whether a decision group may serve, given that its disks or its machines' memory may be from the past.
//!
//! [`Clearance`] is a state machine, whose table is in `docs/architecture.md`. The replica shows it [`Evidence`], and
//! carries out the [`Action`]s that come back. It sees the rest only through a [`View`], so it cannot change Raft, a
//! disk or an outbox. The commit path asks [`Clearance::may_serve`] and [`Clearance::may_tell`].
//!
//! - `roll_call` and `answers`: a leader's question to the shards, its stages, and what each answer shows;
//! - `tallies`: outcomes that a shard has counted, and the log lacks;
//! - `terms`: later terms that shards name, and when the group moves on to them;
//! - `vouching`: going on by an operator's word;
//! - `restarts`: whether the group's own word can clear a shard's disks.

mod action;
mod answers;
mod evidence;
mod restarts;
pub mod roll_call;
mod tallies;
mod terms;
mod vouching;

use ledgerline_model::status::Halt;
use ledgerline_model::{Term, Timestamp, Topology};
use ledgerline_protocol::Moment;

pub use self::action::{Action, Actions};
pub use self::evidence::{Evidence, View};
use self::restarts::{Life, Watch};
use self::roll_call::RollCall;
use self::tallies::Discrepancies;
use self::terms::LaterTerms;
use crate::decision::outcomes::State;

pub struct Clearance {
    trust: Trust,
    /// The members' lives when a leader was last heard to serve.
    lives: Vec<Life>,
    /// Only on the leader, and only for one term, unless an operator has vouched.
    roll_call: Option<RollCall>,
    discrepancies: Discrepancies,
    terms: LaterTerms,
    watch: Watch,
    /// The highest timestamp that shards have named. Only a read may have had it.
    issued: Timestamp,
    /// The group has served with the commits up to here.
    settled: Timestamp,
    /// An operator has had it go on without commits that a shard has.
    reuses_places: bool,
}

/// What a replica has learnt of its group's log since it started. It decides how the next roll call begins.
#[derive(Clone, Copy)]
enum Trust {
    Unknown,
    /// Some leader has served from it.
    InUse,
    /// A leader has halted since.
    Broken(Halt),
    /// An operator has accepted whatever it lacks, and some shard may still be ahead.
    Vouched,
}

impl Clearance {
    pub fn new() -> Self {
        Self {
            trust: Trust::Unknown,
            lives: Vec::new(),
            roll_call: None,
            discrepancies: Discrepancies::default(),
            terms: LaterTerms::default(),
            watch: Watch::new(),
            issued: Timestamp::default(),
            settled: Timestamp::default(),
            reuses_places: false,
        }
    }

    /// Whether the replica, if it leads, may answer anybody.
    pub fn may_serve(&self, state: &State, now: Moment) -> bool {
        self.roll_call.as_ref().is_none_or(|it| !it.holds_up_service(now))
            && !self.discrepancies.hold_up_service()
            && state.restored_ms != State::UNDATED
    }

    /// Whether any member may tell of the commit, because no roll call could undo it. That waits for nothing, so the
    /// commit's own shards must have logged it, or some shard a tally of it: they would then expose disks that lack it.
    pub fn may_tell(&self, at: Timestamp, state: &State) -> bool {
        let is_known = |at| state.feeds.count_of(at).is_none_or(|it| it <= state.tallied);
        self.may_tell_any(state) && at <= self.settled && is_known(at)
    }

    /// If not, no commit need be looked up.
    pub fn may_tell_any(&self, state: &State) -> bool {
        !matches!(self.trust, Trust::Broken(_)) && state.restored_ms != State::UNDATED
    }

    /// Whether a reader of the log should doubt it.
    pub fn may_be_old(&self) -> bool {
        matches!(self.trust, Trust::Unknown | Trust::Broken(_))
    }

    /// For operators, and for placing leaders. Whether to serve is for [`Self::may_serve`] to say.
    pub fn roll_call(&self) -> Option<&RollCall> {
        self.roll_call.as_ref()
    }

    pub fn issued(&self) -> Timestamp {
        self.issued
    }

    pub fn observe(&mut self, evidence: Evidence, view: &View) -> Actions {
        let mut actions = Actions::default();
        let out = &mut actions;
        match evidence {
            Evidence::Elected(term) => self.begin_roll_call(term, view),
            Evidence::Deposed => self.stop_leading(),
            Evidence::TurnBegins => self.begin_turn(view, out),
            Evidence::TurnEnds => self.end_turn(view, out),
            Evidence::Time => self.watch_for_restarts(view, out),
            Evidence::Glance => self.watch.note_restarts(self.roll_call.as_ref(), view, out),
            Evidence::Takeover(shard, leader) => self.ask_a_new_leader(shard, leader, view, out),
            Evidence::Serves(term) => self.note_service(term, view, out),
            // A leader that it does not follow may be on old disks, and this replica on the newer ones.
            Evidence::Halted(leader, halt) => {
                if view.replica.leader() == Some(leader) {
                    self.learn(Trust::Broken(halt));
                }
            }
            Evidence::LeadersAnswer { shard, nonce, reached, memory } => {
                self.note_leaders_answer((shard, nonce), reached, memory, view, out);
                out.push(Action::NoteAnswer(nonce, None));
            }
            Evidence::ReplicasAnswer { holder, nonce, logged, term, layout } => {
                if let Some(roll_call) = self.roll_call_with(nonce)
                    && roll_call.note_replica(holder, logged)
                {
                    roll_call.await_layout(holder.0, layout);
                    roll_call.recall_fence(holder.0, term, view, out);
                }
                out.push(Action::NoteAnswer(nonce, Some(holder.1)));
            }
            Evidence::SparesAnswer { spare, nonce, layout } => {
                if let Some(roll_call) = self.roll_call_with(nonce) {
                    roll_call.note_spare(spare, layout, view.topology());
                }
            }
            Evidence::Tally(shard, tally, about) => self.note_tally(shard, tally, about, view, out),
            Evidence::Ignored(shard, term) => self.terms.note_ignoring(shard, term, view, out),
            Evidence::Vouch => self.vouch(view, out),
            Evidence::Excuse => self.excuse_silent_shards(out),
            Evidence::Leap(term) => self.terms.raise(Some(term)),
            Evidence::Acted => self.move_to_a_later_term(view, out),
        }
        actions
    }

    /// The group has served with the commits up to this one. It needs no view, since a lent follower has none.
    pub fn note_served(&mut self, newest: Timestamp) {
        self.settled = newest;
    }

    /// Likewise, since the node has yet to take this layout for its own.
    pub fn note_layout(&mut self, topology: &Topology) {
        self.roll_call.iter_mut().for_each(|it| it.handle_topology(topology));
    }

    fn begin_roll_call(&mut self, term: Term, view: &View) {
        // A peer could have made commits without this replica, and then have gone back to an old disk.
        if matches!(self.trust, Trust::InUse) && self.lives != view.lives() {
            self.trust = Trust::Unknown;
        }
        self.roll_call = Some(RollCall::begin(self.trust, term, view));
    }

    fn stop_leading(&mut self) {
        self.terms.stop_leading();
        self.discrepancies.stop_leading();
        self.roll_call.take_if(|_| !matches!(self.trust, Trust::Vouched));
    }

    fn begin_turn(&mut self, view: &View, out: &mut Actions) {
        self.terms.heed_an_ignoring_shard(view);
        self.believe_accepted_leap();
        self.heed_a_shortfall(view, out);
        self.discrepancies.overrule_false_tallies(view, out);
        self.share_named_tallies(view, out);
        if self.terms.has_one() {
            out.push(Action::LookAgain);
        }
    }

    fn end_turn(&mut self, view: &View, out: &mut Actions) {
        let Some(roll_call) = &mut self.roll_call else { return };
        roll_call.turn(view, out);
        if roll_call.has_outlived_its_vouch()
            && !self.is_behind_a_tally(view)
            && !self.discrepancies.need_the_vouch()
        {
            self.end_vouch(out);
        }
    }

    fn note_service(&mut self, term: Term, view: &View, out: &mut Actions) {
        self.watch.note_restarts(self.roll_call.as_ref(), view, out);
        if view.replica.term() == Some(term) {
            self.learn(Trust::InUse);
            self.lives = view.lives();
            self.watch.note_service();
        }
    }

    /// An operator's word outranks any leader's.
    fn learn(&mut self, trust: Trust) {
        if !matches!(self.trust, Trust::Vouched) {
            self.trust = trust;
        }
    }
}
