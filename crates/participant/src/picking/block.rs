//! One partition's maps, and the picks that wait for them.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::Text;
use ledgerline_model::claim::{Claim, Run};
use ledgerline_protocol::probe;

use super::Pick;
use super::build::{self, Build, Write};
use super::map::{Event, Prospect, SeatMap};
use crate::Stop;
use crate::locks::Ticket;

/// Every write in the partition is shown to each.
const MOST_MAPS: usize = 64;

#[derive(Default)]
pub struct Block {
    /// The last was used last.
    classes: Vec<Class>,
    /// One map is built at a time, in the slices of one pick.
    builder: Option<Ticket>,
    /// The other picks that have no map to go by, or too little of one.
    unmapped: BTreeSet<Ticket>,
    pub dropped: Dropped,
}

#[derive(Default)]
pub struct Dropped {
    /// They may take long to free.
    pub maps: Vec<SeatMap>,
    /// Those that were building them or waiting in them. To begin again would only push out another map.
    pub picks: Vec<Ticket>,
}

/// The seats that hold one value.
struct Class {
    from: Text,
    map: SeatMap,
    state: State,
    /// The picks that did the first and the last slice of its build.
    begun_by: Ticket,
    built_by: Ticket,
    /// Its build may then have rested for days, and have counted rows that are long gone.
    has_served: bool,
    /// By count, and then in order of arrival.
    waiting: BTreeSet<(u32, Ticket)>,
    /// The runs that picks wait to see freed. They are marked, so no other pick waits for the same.
    reserved: BTreeMap<Ticket, Run>,
}

enum State {
    Building(Box<Build>),
    Built,
    /// That is the answer for the picks that had come by then. A later one looks again.
    TooLarge {
        through: Ticket,
    },
}

impl Block {
    /// `is_later` says whether a seat's undecided write arrived after the pick. `build` does a slice, and is given a
    /// new [`Build`] by `begin`.
    pub fn pick(
        &mut self,
        claim: &Claim,
        ticket: Ticket,
        is_later: &dyn Fn(&str) -> bool,
        begin: impl Fn() -> Build,
        build: impl FnOnce(&mut Build, &mut SeatMap) -> Result<(), Stop>,
    ) -> Result<Pick, Stop> {
        if let Some(at) = self.classes.iter().rposition(|it| it.from == claim.from) {
            self.classes[at..].rotate_left(1);
        }
        let is_stale = |it: &State| matches!(*it, State::TooLarge { through } if through < ticket);
        self.classes.pop_if(|it| it.from == claim.from && is_stale(&it.state));
        let class = self.classes.last_mut().filter(|it| it.from == claim.from);
        let is_new = class.is_none();
        if let Some(pick) = class.and_then(|it| it.pick(claim.count, ticket, is_later)) {
            self.builder.take_if(|it| *it == ticket);
            return pick;
        }
        let first = self.builder.or(self.unmapped.first().copied().filter(|&it| it < ticket));
        if first.is_some_and(|it| it != ticket) {
            self.unmapped.insert(ticket);
            return Ok(Pick::InLine);
        } else if is_new {
            self.add_class(Class::new(claim.from.clone(), begin(), ticket));
        }
        self.builder = Some(ticket);
        match self.build_last(ticket, begin, build) {
            Ok(()) | Err(Stop::Paused) => {}
            Err(stop) => return Err(stop),
        }
        let class = self.classes.last_mut().expect("it is the claim's");
        let pick = class.pick(claim.count, ticket, is_later).ok_or(Stop::Paused)?;
        self.builder = None;
        pick
    }

    fn add_class(&mut self, class: Class) {
        if self.classes.len() == MOST_MAPS {
            self.drop_oldest_map();
        }
        self.classes.push(class);
    }

    fn build_last(
        &mut self,
        ticket: Ticket,
        begin: impl Fn() -> Build,
        build: impl FnOnce(&mut Build, &mut SeatMap) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let class = self.classes.last_mut().expect("it is the builder's");
        let State::Building(progress) = &mut class.state else { unreachable!("it was just seen") };
        class.built_by = ticket;
        class.state = match build(progress, &mut class.map) {
            Ok(()) => {
                class.map.is_complete = true;
                State::Built
            }
            Err(Stop::TooLarge) if class.has_served && class.begun_by != ticket => {
                probe!("the build of a map of seats begins again");
                let fresh = Class::new(class.from.clone(), begin(), ticket);
                self.dropped.maps.push(std::mem::replace(class, fresh).map);
                return Err(Stop::Paused);
            }
            Err(Stop::TooLarge) => {
                self.dropped.maps.push(std::mem::take(&mut class.map));
                State::TooLarge {
                    through: self.unmapped.last().map_or(ticket, |&it| it.max(ticket)),
                }
            }
            Err(stop) => return Err(stop),
        };
        Ok(())
    }

    /// The pick has ended, or has gone to wait for something else.
    pub fn forget(&mut self, claim: &Claim, ticket: Ticket) {
        self.builder.take_if(|it| *it == ticket);
        self.unmapped.remove(&ticket);
        if let Some(class) = self.class_of(&claim.from) {
            class.waiting.remove(&(claim.count, ticket));
            class.end_reservation(ticket);
        }
    }

    /// Takes a pick out of its line, if one can now get further.
    pub fn pop_ready(&mut self) -> Option<Ticket> {
        let served = self.classes.iter_mut().find_map(Class::pop_ready);
        served.or_else(|| self.builder.is_none().then(|| self.unmapped.pop_first())?)
    }

    pub fn note(&mut self, write: &Write, event: fn(bool) -> Event) {
        let Write { first, count, value, .. } = write;
        let maps = self.classes.iter_mut().filter(|it| !matches!(it.state, State::TooLarge { .. }));
        maps.for_each(|it| {
            it.map.note(first, *count, event(build::holds(value.as_ref(), &it.from)))
        });
    }

    /// Of a run that an earlier attempt of the same transaction holds.
    pub fn mark_again(&mut self, from: &str, run: &Run) {
        self.class_of(from).into_iter().for_each(|it| it.map.set_marked(run, true));
    }

    pub fn unmark(&mut self, from: &str, run: &Run) {
        self.class_of(from).into_iter().for_each(|it| it.map.set_marked(run, false));
    }

    pub fn drop_oldest_map(&mut self) {
        probe!("a map of seats is dropped");
        let Class { map, built_by, waiting, .. } = self.classes.remove(0);
        let builder = self.builder.filter(|&it| it == built_by);
        self.dropped.picks.extend(waiting.into_iter().map(|(_, ticket)| ticket).chain(builder));
        self.dropped.maps.push(map);
    }

    pub fn maps(&self) -> usize {
        self.classes.len()
    }

    pub fn has_waiters(&self) -> bool {
        !self.unmapped.is_empty() || self.classes.iter().any(|it| !it.waiting.is_empty())
    }

    pub fn bytes(&self) -> usize {
        self.classes.iter().map(|it| it.from.len() + it.map.bytes()).sum()
    }

    pub fn largest_bytes(&self) -> usize {
        self.classes.iter().map(|it| it.from.len() + it.map.bytes()).max().unwrap_or(0)
    }

    fn class_of(&mut self, from: &str) -> Option<&mut Class> {
        self.classes.iter_mut().rfind(|it| *it.from == *from)
    }
}

impl Class {
    fn new(from: Text, build: Build, ticket: Ticket) -> Self {
        let (map, waiting, reserved, has_served) = Default::default();
        let state = State::Building(build.into());
        Self { from, map, state, begun_by: ticket, built_by: ticket, has_served, waiting, reserved }
    }

    /// `None` if more of the map must be built first.
    fn pick(
        &mut self,
        count: u32,
        ticket: Ticket,
        is_later: &dyn Fn(&str) -> bool,
    ) -> Option<Result<Pick, Stop>> {
        if let Some(run) = self.end_reservation(ticket).filter(|it| self.map.is_free(it)) {
            return Some(Ok(self.take(run, ticket)));
        }
        // Nobody can have been told of those writes before the pick came, and a stream of them that abort would starve it.
        let mut prospect = self.map.prospect_passing(count, is_later);
        match (&self.state, &prospect) {
            (State::TooLarge { .. }, _) => return Some(Err(Stop::TooLarge)),
            (State::Built, Prospect::Undecided) => prospect = self.map.prospect(count),
            (State::Built, _) => {}
            (State::Building(build), Prospect::Open(it)) if build.has_settled(it, &self.map) => {}
            (State::Building(_), _) => return None,
        }
        let is_first = self.waiting.range((count, 0)..(count, ticket)).next().is_none();
        Some(Ok(match prospect {
            Prospect::NoneLeft => Pick::NoneLeft,
            Prospect::Open(first) if is_first => {
                self.take(Run::new(&first, count).expect("the map has those seats"), ticket)
            }
            Prospect::Open(_) | Prospect::Undecided => {
                probe!("a pick waits for its rivals");
                self.waiting.insert((count, ticket));
                Pick::InLine
            }
        }))
    }

    fn take(&mut self, run: Run, ticket: Ticket) -> Pick {
        self.map.mark(&run);
        self.has_served = true;
        let Some(seat) = self.map.being_freed(&run).next() else { return Pick::Run(run) };
        probe!("a pick waits for seats that are being freed");
        self.reserved.insert(ticket, run);
        Pick::Behind(seat)
    }

    fn end_reservation(&mut self, ticket: Ticket) -> Option<Run> {
        self.reserved.remove(&ticket).inspect(|run| self.map.set_marked(run, false))
    }

    /// The oldest among the first of each count whose answer is known.
    fn pop_ready(&mut self) -> Option<Ticket> {
        let next_count =
            |&&(count, _): &&(u32, Ticket)| self.waiting.range((count + 1, 0)..).next();
        let firsts = std::iter::successors(self.waiting.first(), next_count);
        let ready = firsts.filter(|(count, _)| self.map.prospect(*count) != Prospect::Undecided);
        let oldest = *ready.min_by_key(|(_, ticket)| *ticket)?;
        self.waiting.take(&oldest).map(|(_, ticket)| ticket)
    }
}
