//! The open-loop load: visitors arrive on time, whatever has become of the earlier ones.
//!
//! A few [`lanes`] share the work. A lane is a thread with its own connections, its own thinner
//! stream of [`arrivals`] and its own [`logbook`]; lanes share only the [`book`]. Each [`visitor`] is a
//! task. Timers have a resolution of a millisecond, so a lane wakes at most that often for
//! arrivals, and sends all that are due together.

mod arrivals;
mod book;
mod holds;
mod lanes;
mod logbook;
mod seat_map;
mod visitor;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Result;
use ledgerline_model::Timestamp;
use tokio::task::{spawn_blocking, spawn_local, yield_now};

use self::arrivals::Visitor;
use self::book::Slot;
use self::lanes::Lanes;
pub use self::lanes::MAX_LANES;
pub use self::logbook::LaneLog;
use self::logbook::Logbook;
use self::seat_map::SeatMapCheck;
use crate::crew::on_threads;
use crate::draw::Draws;
use crate::findings::Findings;
use crate::record::Clock;
use crate::{Part, Servers, Target, Venue, Workload};

/// A lane that is behind lets the visitors that it has started run, after this many.
const BURST: u32 = 48;

/// What all lanes of one process share.
pub struct Generator {
    workload: Workload,
    venue: Venue,
    part: Part,
    draws: Draws,
    /// By rank.
    slots: Vec<Slot>,
    clock: Clock,
    findings: Arc<Findings>,
    pub tally: Tally,
}

/// Checkouts so far, for the progress bar.
#[derive(Default)]
pub struct Tally {
    pub bought: AtomicU64,
    pub refused: AtomicU64,
    pub gave_up: AtomicU64,
}

struct Lane<T> {
    shared: Arc<Generator>,
    target: T,
    /// For duplicates.
    second_connection: Option<T>,
    logbook: Rc<Logbook>,
    seat_maps: RefCell<SeatMapCheck>,
    /// The latest commit that this lane has heard of.
    latest: Cell<Timestamp>,
    purchases: Cell<u64>,
}

impl Generator {
    pub fn new(
        workload: &Workload,
        venue: &Venue,
        part: Part,
        clock: Clock,
        findings: Arc<Findings>,
    ) -> Arc<Self> {
        let draws = Draws::new(workload, part);
        let slot = |rank| {
            let slot = Slot::new(workload, draws.slot_id(rank), rank < workload.ga_events);
            draws.preloaded_events(rank).into_iter().fold(slot, Slot::with_events)
        };
        let slots = (0..workload.events).map(slot).collect();
        let (workload, venue, tally) = (workload.clone(), venue.clone(), Tally::default());
        Arc::new(Self { workload, venue, part, draws, slots, clock, findings, tally })
    }

    /// Returns once every visitor has an answer or has given up.
    pub fn run<T: Target>(
        self: &Arc<Self>,
        address: &T::Address,
        servers: &dyn Servers,
    ) -> Result<Vec<LaneLog>> {
        let lanes = Lanes::new(&self.workload, &self.draws).times(T::threads_factor(address));
        on_threads(lanes.count() as usize, async |index| {
            servers.place_lane()?;
            self.lane::<T>(address, index as u32, lanes).await
        })
    }

    async fn lane<T: Target>(
        self: &Arc<Self>,
        address: &T::Address,
        index: u32,
        lanes: Lanes,
    ) -> Result<LaneLog> {
        let mut second_connection = None;
        if self.workload.duplicate_share > 0.0 {
            second_connection = Some(T::connect(address, &self.venue).await?);
        }
        let lane = Rc::new(Lane {
            shared: self.clone(),
            target: T::connect(address, &self.venue).await?,
            second_connection,
            logbook: Rc::new(Logbook::new(self.part.lane(index), self.clock)),
            seat_maps: RefCell::new(SeatMapCheck::new(self.venue.places)),
            latest: Cell::default(),
            purchases: Cell::default(),
        });

        let is_quiet = lanes.is_quiet();
        let (mut now, mut burst) = (Duration::ZERO, 0);
        self.clock.sleep_until(now).await;
        for (at, visitor, rng) in lanes.visitors(index, &self.workload, self.part) {
            burst += 1;
            if at > now || burst == BURST {
                if at > now && is_quiet {
                    // The runtime's own timers are up to 2 ms late, which would be half of a wait.
                    let clock = self.clock;
                    spawn_blocking(move || clock.wait_until(at)).await?
                } else if at > now {
                    self.clock.sleep_until(at).await
                } else {
                    yield_now().await
                }
                (now, burst) = (self.clock.now(), 0);
            }
            let lane = lane.clone();
            match visitor {
                Visitor::Buyer => spawn_local(lane.buy(at, None, rng)),
                Visitor::Racer(race) => spawn_local(lane.buy(at, Some(race), rng)),
                Visitor::Reader => spawn_local(lane.read_seat_map(at, rng)),
            };
        }

        // Every task holds the lane, so it is ours alone when the last has ended.
        while Rc::strong_count(&lane) > 1 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let logbook = Rc::into_inner(lane).and_then(|lane| Rc::into_inner(lane.logbook));
        logbook.expect("no task is left").finish()
    }
}

/// How many threads send this workload's visitors, if one process sends them all.
pub fn generator_threads(workload: &Workload) -> usize {
    Lanes::new(workload, &Draws::new(workload, Part::WHOLE)).count() as usize
}
