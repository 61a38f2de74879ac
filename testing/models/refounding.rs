//! A model of refounding a shard (`crates/replica/src/guard/refounding.rs`). Change it before the rules.
//!
//!     rustc -O --edition 2024 testing/models/refounding.rs -o target/refounding && target/refounding
//!
//! Machines A, B and C hold the three seats. D may be started in C's seat while C runs on. Any of them may bid to be
//! the founder at any moment, needed or not, and one disk at a time may go back unawares. There is one feed, and an
//! entry holds only its place in that. Invitations and a leader's last report can arrive at any later time.
//!
//! There are three checks:
//!
//! - No leader whose fence is in force lacks a commit that the feed has dropped.
//! - If the feed has gone back to a backup, no founder overrules a good disk that could have won an election and shown that.
//! - A replica that has rejoined is not shut out by a generation of its own past.
//!
//! An election, an ordinary rejoining and the copying of a log are each one step. Tables and marks are left out.
//! `refounding.txt` has the output.

use std::collections::{HashSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

const PER_ERA: u8 = 16;
const ORIGINAL: usize = 2;
const TWIN: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    FounderNotChecked,
    FeedReadBeforeTheFence,
    FencedReportDrops,
    InvitationOutlastsItsLife,
    FoundsBeforeAllHaveAccepted,
    InvitationOutlastsItsEra,
    PastEraMayStand,
    VotesBeforeFetching,
    JoinsAnEraThatKnowsLess,
    GenerationIgnoresItsEra,
    RestoredGroupsConfirmEachOther,
    SoundFounderSpeaksForTheAbsent,
    OverruledVoterIsNoBadDisk,
    GivesWayToAnEraThatKnowsLess,
}

/// How often each may happen, or has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Counts {
    elections: u8,
    old_disks: u8,
    reboots: u8,
    twins: u8,
    bids: u8,
    sales: u8,
    /// Of the feed. Any number of disks may then be bad at once.
    restores: u8,
    /// Of a replica by a later era. Its disk is then empty, and yet another may go bad.
    overrulings: u8,
}

/// Its entries are a term and a place in the feed.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Log {
    entries: [(u8, u8); 7],
    length: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Standing {
    #[default]
    Off,
    Suspect,
    /// It has been invited, and has yet to fetch the founder's entry.
    Fetching,
    Sound,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Bid {
    era: u8,
    guest: u8,
    life: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Machine {
    term: u8,
    log: Log,
    /// The latest that it knows C's seat to have. C or D is shut out by a later one than its own.
    generation: Generation,
    life: u8,
    standing: Standing,
    is_bad: bool,
    /// It has fenced this era, and then found that its log meets the feed.
    bid: Option<Bid>,
    /// Only by a mistake: it has found so before any fence.
    has_read: bool,
    leads: bool,
    /// Its place in the feed, once it has taken over.
    serves: Option<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct World {
    machines: [Machine; 4],
    fence: u8,
    dropped: u8,
    end: u8,
    /// The last that a leader has sent: its term, and the place that is replicated.
    report: (u8, u8),
    /// The last that a founder has sent, and by machine the era that it has said it accepts.
    invitation: Option<Bid>,
    accepted: [u8; 4],
    used: Counts,
    generations: u8,
    has_lost: bool,
}

/// A number, and how many had been taken before, which stands for the clock.
type Generation = (u8, u8);

type Step = (&'static str, u8, u8);

impl Log {
    fn last(&self) -> (u8, u8) {
        self.entries[usize::from(self.length.saturating_sub(1))]
    }

    fn position(&self) -> (u8, u8) {
        (self.last().0, self.length)
    }

    fn push(&mut self, term: u8, place: u8) {
        self.entries[usize::from(self.length)] = (term, place);
        self.length += 1;
    }

    fn first(mut self, length: u8) -> Self {
        self.entries[usize::from(length)..].fill((0, 0));
        Self { length, ..self }
    }
}

impl Machine {
    fn enter(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.leads, self.serves) = (term, false, None);
            self.bid.take_if(|it| it.era < term);
        }
    }

    fn lead(&mut self, term: u8) {
        self.enter(term);
        self.log.push(term, self.log.last().1);
        self.leads = true;
        self.trust();
    }

    fn trust(&mut self) {
        (self.standing, self.is_bad) = (Standing::Sound, false);
    }

    fn rebooted(self) -> Self {
        let (life, standing) = (self.life + 1, Standing::Suspect);
        Self { life, standing, bid: None, has_read: false, leads: false, serves: None, ..self }
    }
}

impl World {
    /// A generation that it takes has at least the number `least`.
    fn accept(&mut self, x: usize, era: u8, least: u8) {
        self.machines[x].enter(era);
        if self.machines[x].standing == Standing::Suspect {
            self.machines[x].standing = Standing::Fetching;
            self.take_generation(x, least);
        }
        self.accepted[x] = era;
    }

    fn take_generation(&mut self, x: usize, least: u8) {
        if x >= ORIGINAL {
            let generation = &mut self.machines[x].generation;
            *generation = (least.max(generation.0 + 1), self.generations);
            self.generations += 1;
        }
    }

    fn failure(&self) -> Option<&'static str> {
        let [a, b, c, d] = self.machines;
        let is_shut_out =
            c.standing == Standing::Sound && c.generation < a.generation.max(b.generation);
        let is_alone = d.standing == Standing::Off;
        self.has_lost
            .then_some("LOSES A COMMIT")
            .or((is_shut_out && is_alone).then_some("SHUTS OUT A GOOD DISK"))
    }
}

struct Model<'a> {
    mistakes: &'a [Mistake],
    most: Counts,
    now: World,
    next: Vec<(Step, World)>,
}

impl Model<'_> {
    fn has(&self, mistake: Mistake) -> bool {
        self.mistakes.contains(&mistake)
    }

    fn may_stand(&self, machine: Machine, term: u8) -> bool {
        machine.log.last().0 / PER_ERA == term / PER_ERA || self.has(Mistake::PastEraMayStand)
    }

    fn least_generation(&self, era: u8) -> u8 {
        if self.has(Mistake::GenerationIgnoresItsEra) { 0 } else { era }
    }

    /// Whether X may found with Y, though the feed's word is worth nothing.
    fn needs_no_witness(&self, x: usize, y: usize) -> bool {
        let [me, guest] = [x, y].map(|it| self.now.machines[it]);
        let may_vote =
            guest.standing == Standing::Sound || self.has(Mistake::SoundFounderSpeaksForTheAbsent);
        me.standing == Standing::Sound && may_vote && guest.log.position() <= me.log.position()
            || self.has(Mistake::RestoredGroupsConfirmEachOther)
    }

    fn offer(&mut self, name: &'static str, (x, y): (usize, usize), act: impl Fn(&mut World)) {
        let mut world = self.now;
        act(&mut world);
        if world != self.now {
            self.next.push(((name, x as u8, y as u8), world));
        }
    }

    fn expand(&mut self) {
        let World { machines, report, fence, used, dropped, .. } = self.now;
        if used.restores < self.most.restores && used.bids == 0 && dropped > 0 {
            self.offer("the feed is restored", (0, 0), |it| {
                (it.end, it.dropped, it.report, it.used.restores) = (0, 0, (0, 0), 1);
                it.machines.iter_mut().for_each(|it| (it.leads, it.serves) = (false, None));
            });
        }
        if report.0 >= fence || self.has(Mistake::FencedReportDrops) {
            self.offer("the feed drops", (0, 0), |it| it.dropped = it.dropped.max(report.1));
        }
        let running = || (0..4).filter(|&it| machines[it].standing != Standing::Off);
        for x in running() {
            self.fail(x);
            self.bid(x);
            self.serve(x);
            for y in running().filter(|y| x.min(ORIGINAL) != ORIGINAL.min(*y)) {
                self.talk(x, y);
            }
        }
    }

    fn fail(&mut self, x: usize) {
        let World { machines, used, .. } = self.now;
        let me = machines[x];
        if used.reboots < self.most.reboots {
            self.offer("X reboots", (x, 0), |it| {
                (it.machines[x], it.used.reboots) = (me.rebooted(), used.reboots + 1);
            });
        }
        let may_go_bad = used.restores > 0 || (0..4).all(|y| y == x || !machines[y].is_bad);
        for length in (0..me.log.length).filter(|_| may_go_bad) {
            if used.old_disks < self.most.old_disks {
                let log = me.log.first(length);
                let generation = if x < ORIGINAL { me.generation } else { (0, 0) };
                self.offer("X comes back on an old disk", (x, 0), |it| {
                    it.machines[x] = Machine {
                        log,
                        term: log.last().0,
                        generation,
                        is_bad: true,
                        ..me.rebooted()
                    };
                    it.used.old_disks += 1;
                });
            }
        }
        if x == ORIGINAL && used.twins < self.most.twins {
            self.offer("D starts in C's seat", (0, 0), |it| {
                (it.machines[TWIN], it.used.twins) = (Machine::default().rebooted(), 1);
            });
        }
        if me.standing == Standing::Suspect {
            for third in [ORIGINAL, TWIN].into_iter().filter(|&it| x < ORIGINAL || it == x) {
                self.rejoin(x, [0, 1, third]);
            }
        }
    }

    fn rejoin(&mut self, x: usize, group: [usize; 3]) {
        let all = group.map(|it| self.now.machines[it]);
        let latest = all.iter().map(|it| it.generation).max().expect("three");
        let is_shut_out = all[2].standing != Standing::Suspect && all[2].generation < latest;
        if all[2].standing == Standing::Off || is_shut_out {
            return;
        }
        self.offer("X rejoins by both others", (x, 0), |it| {
            it.machines[x].generation = latest;
            it.take_generation(x, 0);
            group.into_iter().for_each(|y| it.machines[y].generation = it.machines[x].generation);
            let me = &mut it.machines[x];
            me.log = all.map(|it| it.log).into_iter().max_by_key(Log::position).expect("three");
            all.iter().for_each(|it| me.enter(it.term));
            me.bid = None;
            me.trust();
        });
    }

    fn bid(&mut self, x: usize) {
        let World { machines, used, fence, dropped, invitation, .. } = self.now;
        let me = machines[x];
        if used.bids < self.most.bids && me.log.length > 0 {
            let meets = me.log.last().1 >= dropped || self.has(Mistake::FounderNotChecked);
            if meets && self.has(Mistake::FeedReadBeforeTheFence) {
                self.offer("X reads the feed", (x, 0), |it| it.machines[x].has_read = true);
            }
            let is_peer = |&y: &usize| {
                x.min(ORIGINAL) != y.min(ORIGINAL) && machines[y].standing != Standing::Off
            };
            for y in (0..4).filter(is_peer) {
                if used.restores > 0 && !self.needs_no_witness(x, y) {
                    continue;
                }
                // A life that it had noted sooner would be this one, or be over.
                let (era, life) = ((fence / PER_ERA + 1) * PER_ERA, machines[y].life);
                let (bid, least) = (Bid { era, guest: y as u8, life }, self.least_generation(era));
                self.offer("X fences an era, to found with Y", (x, y), |it| {
                    (it.fence, it.used.bids) = (era, used.bids + 1);
                    if meets || me.has_read {
                        (it.machines[x].bid, it.invitation) = (Some(bid), Some(bid));
                        it.accept(x, era, least);
                    }
                });
            }
        }
        if let Some(Bid { era, guest, life }) = invitation {
            let is_invited = match usize::from(guest) == x {
                true => life == me.life || self.has(Mistake::InvitationOutlastsItsLife),
                false => x == TWIN && self.has(Mistake::FoundsBeforeAllHaveAccepted),
            };
            if is_invited {
                let least = self.least_generation(era);
                self.offer("X accepts", (x, 0), |it| it.accept(x, era, least));
            }
        }
        // A term that it may not stand in would only keep it from other steps.
        if me.standing == Standing::Sound && self.may_stand(me, fence + 1) {
            self.offer("X hears of the fence", (x, 0), |it| it.machines[x].enter(fence));
        }
    }

    fn serve(&mut self, x: usize) {
        let World { machines, used, fence, report, end, .. } = self.now;
        let me = machines[x];
        match me.serves {
            // A leader that has more than the feed halts.
            None if me.leads
                && report.0 == me.term
                && me.term > fence
                && me.log.last().1 <= end =>
            {
                self.offer("X takes over", (x, 0), |it| {
                    (it.fence, it.machines[x].serves) = (me.term, Some(it.end));
                    it.has_lost |= me.log.last().1 < it.dropped;
                });
            }
            None => {}
            Some(place) => {
                if me.term >= fence && used.sales < self.most.sales {
                    self.offer("X sells", (x, 0), |it| {
                        (it.end, it.used.sales) = (it.end + 1, used.sales + 1);
                        it.machines[x].serves = Some(place + 1);
                        it.has_lost |= it.end != place + 1;
                    });
                }
                if place > me.log.last().1 {
                    self.offer("X logs", (x, 0), |it| it.machines[x].log.push(me.term, place));
                }
            }
        }
    }

    fn talk(&mut self, x: usize, y: usize) {
        let World { machines, used, accepted, .. } = self.now;
        let (me, other) = (machines[x], machines[y]);
        let is_overruled = other.log.last().0 / PER_ERA < me.log.last().0 / PER_ERA;
        let has_not_voted = other.term <= me.log.last().0 / PER_ERA * PER_ERA + 1
            || self.has(Mistake::OverruledVoterIsNoBadDisk);
        let is_heard =
            other.generation <= me.generation || self.has(Mistake::GivesWayToAnEraThatKnowsLess);
        if is_overruled && has_not_voted && is_heard && used.overrulings < self.most.overrulings {
            self.offer("Y gives up its files for X's era", (x, y), |it| {
                let (term, log, generation) = Default::default();
                it.machines[y] = Machine { term, log, generation, ..other.rebooted() };
                it.used.overrulings += 1;
            });
        }
        let knows = me.generation.max(other.generation);
        if [x, y].into_iter().any(|z| z >= ORIGINAL && machines[z].generation < knows) {
            return;
        }
        let exchange = |it: &mut World| [x, y].map(|z| it.machines[z].generation = knows);
        if me.leads {
            self.offer("X hears from Y", (x, y), |it| it.machines[x].generation = knows);
        }
        if let Some(Bid { era, .. }) = me.bid
            && [accepted[x], accepted[y]] == [era; 2]
        {
            self.offer("X founds its era beside Y", (x, y), |it| {
                exchange(it);
                it.machines[x].lead(era + 1);
                let has_more =
                    |log: Log| log.position() > me.log.position() && log.last().1 > it.end;
                let overrules = machines.iter().any(|it| !it.is_bad && has_more(it.log));
                it.has_lost |= overrules && me.log.last().1 <= it.end;
            });
        }

        let term = me.term.max(other.term) + 1;
        let may_vote = other.standing == Standing::Sound
            || other.standing == Standing::Fetching && self.has(Mistake::VotesBeforeFetching);
        if me.standing == Standing::Sound
            && self.may_stand(me, term)
            && may_vote
            && me.log.position() >= other.log.position()
            && used.elections < self.most.elections
        {
            self.offer("Y elects X", (x, y), |it| {
                exchange(it);
                it.machines[y].enter(term);
                it.machines[x].lead(term);
                (it.machines[x].bid, it.used.elections) = (None, used.elections + 1);
            });
        }

        let is_joining = other.log.last().0 / PER_ERA < me.term / PER_ERA;
        let is_ahead_of_it = is_joining && knows != me.generation;
        let is_its_era = accepted[y] / PER_ERA == me.term / PER_ERA
            || self.has(Mistake::InvitationOutlastsItsEra);
        if me.leads
            && me.term >= other.term
            && (other.standing == Standing::Sound
                || other.standing == Standing::Fetching && is_its_era)
            && (!is_ahead_of_it || self.has(Mistake::JoinsAnEraThatKnowsLess))
        {
            let copy = |it: &mut World| {
                let other = &mut it.machines[y];
                other.enter(me.term);
                (other.log, other.bid, other.generation) = (me.log, None, knows);
                other.trust();
            };
            self.offer("Y copies X's log, unheard", (x, y), copy);
            self.offer("X replicates to Y", (x, y), |it| {
                copy(it);
                exchange(it);
                it.report = (me.term, me.log.last().1);
            });
        }
    }
}

/// Searches breadth first, so a history that it prints is as short as any.
fn explore(mistakes: &[Mistake], most: Counts) -> String {
    let mut first = World { fence: 1, ..World::default() };
    first.machines[..3].iter_mut().for_each(|it| it.lead(1));
    first.machines[1..3].iter_mut().for_each(|it| it.leads = false);
    first.machines[0].serves = Some(0);
    let mut model = Model { mistakes, most, now: first, next: Vec::new() };
    let (mut seen, mut queue, mut refounded) = (HashSet::new(), VecDeque::from([(first, 0)]), 0);
    let mut trail: Vec<(usize, Step)> = vec![(0, ("", 0, 0))];
    while let Some((world, mut at)) = queue.pop_front() {
        if let Some(failure) = world.failure() {
            let mut history = VecDeque::new();
            while at > 0 {
                let (before, (name, x, y)) = trail[at];
                let [x, y] = [x, y].map(|it| char::from(b'A' + it).to_string());
                history.push_front(name.replace('X', &x).replace('Y', &y));
                at = before;
            }
            return format!("{failure}: {}", Vec::from(history).join("; "));
        }
        let serves_anew = |it: &Machine| it.serves.is_some() && it.term > PER_ERA;
        refounded += u64::from(world.machines.iter().any(serves_anew));
        model.now = world;
        model.expand();
        for (step, next) in model.next.drain(..) {
            let mut hasher = DefaultHasher::new();
            next.hash(&mut hasher);
            if seen.insert(hasher.finish()) {
                queue.push_back((next, trail.len()));
                trail.push((at, step));
            }
        }
    }
    format!("holds in {} states, of which {refounded} serve in a new era", seen.len())
}

fn main() {
    use Mistake::*;
    let few = Counts { elections: 1, bids: 1, sales: 1, ..Counts::default() };
    let old_disk = Counts { old_disks: 1, elections: 2, ..few };
    let twin = Counts { twins: 1, elections: 2, ..few };
    let two_eras = Counts { twins: 1, bids: 2, ..few };
    let forgetful = Counts { old_disks: 1, reboots: 2, elections: 0, sales: 0, bids: 2, ..few };
    let restored = Counts { old_disks: 2, restores: 1, ..few };
    let cases: [(&[Mistake], Counts); 26] = [
        (&[FounderNotChecked], old_disk),
        (&[FeedReadBeforeTheFence], old_disk),
        (&[FencedReportDrops], old_disk),
        (&[InvitationOutlastsItsLife], old_disk),
        (&[FoundsBeforeAllHaveAccepted], twin),
        (&[InvitationOutlastsItsEra], two_eras),
        (&[PastEraMayStand], twin),
        (&[JoinsAnEraThatKnowsLess], two_eras),
        (&[GenerationIgnoresItsEra], forgetful),
        (&[RestoredGroupsConfirmEachOther], restored),
        (&[SoundFounderSpeaksForTheAbsent], restored),
        (&[OverruledVoterIsNoBadDisk], Counts { overrulings: 1, ..two_eras }),
        (&[GivesWayToAnEraThatKnowsLess], Counts { overrulings: 1, ..two_eras }),
        // This one loses nothing here, since only a founder's log could have such a vote. The rule is kept as slack.
        (&[VotesBeforeFetching], old_disk),
        (&[], old_disk),
        (&[], twin),
        (&[], two_eras),
        (&[], forgetful),
        (&[], restored),
        (&[], Counts { overrulings: 1, ..old_disk }),
        (&[], Counts { overrulings: 1, ..two_eras }),
        (&[], Counts { overrulings: 1, old_disks: 2, ..few }),
        (&[], Counts { twins: 1, reboots: 1, ..few }),
        (&[], Counts { old_disks: 2, ..few }),
        (&[], Counts { old_disks: 1, reboots: 1, sales: 2, ..few }),
        (&[], Counts { old_disks: 1, bids: 2, ..few }),
    ];
    for (mistakes, most) in cases {
        println!("{mistakes:?} within {most:?}\n  {}", explore(mistakes, most));
    }
}
