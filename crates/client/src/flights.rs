//! The calls that have been sent and not answered, and how many count against each window.
//!
//! A call counts until it is answered, or is seen to be *stuck*: it has waited for long, and a later one has been served.
//! It then waits for a key or a shard, and must not keep the others out. Where all calls wait, more would only add to the
//! cluster's work, so they all count. Each sweep makes room among them for just one more, which may show the rest up.

use std::time::Duration;

use ledgerline_model::limits;
use ledgerline_proto::{self as proto, pb::reply::Response};
use slab::Slab;
use tokio::time::Instant;

use crate::backlog::{Age, Out};
use crate::call::{Call, MARGIN};
use crate::{link::Link, routes::Routes};

/// Once the calls hold this much memory, a new one ends at once as if the cluster were overloaded.
pub const MOST_BYTES: usize = 512 << 20;
/// A tag is a serial number and then the call's place, so a late reply finds no stranger there.
const PLACE_BITS: u32 = 24;
const _: () = assert!(MOST_BYTES / size_of::<Flight>() < 1 << PLACE_BITS);

/// A call that has waited this long hints at a change of leader, and follows one.
pub const SLOW: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Flights {
    flights: Slab<Flight>,
    counts: Counts,
    /// By link: of the calls that it has served, when the latest was sent.
    latest_served: Vec<Option<Instant>>,
    serial: u64,
    has_slow_call: bool,
}

/// The calls that count against a window.
#[derive(Default)]
struct Counts {
    by_link: Vec<Out>,
    all: Out,
}

pub struct Flight {
    pub call: Call,
    pub tag: u64,
    pub link: usize,
    /// `None` while the link has no stream with room for it.
    stream: Option<u32>,
    pub sent_at: Instant,
    age: Age,
    is_in_window: bool,
}

/// About how much memory the call holds.
pub fn bytes_of(call: &Call) -> usize {
    size_of::<Flight>() + call.request.encoded_len()
}

fn place_of(tag: u64) -> usize {
    (tag % (1 << PLACE_BITS)) as usize
}

impl Flights {
    pub fn in_window(&self, link: usize) -> Out {
        self.counts.by_link.get(link).copied().unwrap_or_default()
    }

    pub fn in_all_windows(&self) -> Out {
        self.counts.all
    }

    /// As of the last sweep.
    pub fn has_slow_call(&self) -> bool {
        self.has_slow_call
    }

    pub fn get(&self, tag: u64) -> Option<&Flight> {
        self.flights.get(place_of(tag)).filter(|flight| flight.tag == tag)
    }

    #[cfg(test)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Flight> {
        self.flights.iter().map(|(_, flight)| flight)
    }

    pub fn send(&mut self, call: Call, age: Age, links: &[Link], routes: &Routes, now: Instant) {
        self.counts.by_link.resize(links.len(), Out::default());
        self.serial += 1;
        let tag = self.serial << PLACE_BITS | self.flights.vacant_key() as u64;
        let mut flight =
            Flight { call, tag, link: 0, stream: None, sent_at: now, age, is_in_window: false };
        flight.send(links, routes, &mut self.counts, now);
        self.flights.insert(flight);
    }

    pub fn note_served(&mut self, link: usize, sent_at: Instant) {
        if let Some(latest) = self.latest_served.get_mut(link) {
            *latest = Some(sent_at).max(*latest);
        }
    }

    /// The tag must be that of a call in flight.
    pub fn land(&mut self, tag: u64, response: Option<Response>) -> Call {
        let mut flight = self.flights.remove(place_of(tag));
        flight.leave_window(&mut self.counts);
        flight.call.ending.response = response;
        flight.call
    }

    /// Sends again those whose stream or route has changed, and returns those that are over.
    pub fn sweep(&mut self, links: &[Link], routes: &Routes, now: Instant) -> Vec<Call> {
        self.counts.by_link.resize(links.len(), Out::default());
        self.latest_served.resize(links.len(), None);
        self.has_slow_call = false;
        let mut over = Vec::new();
        for (_, flight) in &mut self.flights {
            let (link, waited) = (&links[flight.link], now - flight.sent_at);
            if let Some(why) = flight.stream.and_then(|stream| link.rejection_of(stream)) {
                over.push((flight.tag, Some(Response::Rejected(why.clone().into()))));
                continue;
            }
            self.has_slow_call |= waited >= SLOW;
            let is_due = flight.stream.is_none()
                || flight.stream != link.stream()
                || waited >= SLOW && routes.target_of(&flight.call) != flight.link;
            if flight.call.deadline <= now || is_due && flight.call.caller.is_closed() {
                over.push((flight.tag, None));
            } else if is_due {
                flight.send(links, routes, &mut self.counts, now);
            } else if waited >= limits::WINDOW_STUCK
                && flight.is_in_window
                && (self.latest_served[flight.link] > Some(flight.sent_at)
                    || self.counts.by_link[flight.link].all >= link.window_from_here())
            {
                flight.leave_window(&mut self.counts);
            }
        }
        let over = over.into_iter().map(|(tag, response)| self.land(tag, response)).collect();
        // A sweep costs as much as the slab is long, so a burst must not leave it long.
        if self.flights.capacity() > 1_024.max(8 * self.flights.len()) {
            self.flights.shrink_to_fit();
        }
        over
    }
}

impl Flight {
    fn send(&mut self, links: &[Link], routes: &Routes, counts: &mut Counts, now: Instant) {
        let left = self.call.deadline - now;
        let timeout = (left - MARGIN.min(left / 10)).min(limits::TIMEOUT);
        let call = proto::Call {
            tag: self.tag,
            timeout_ms: (timeout.as_millis() as u32).max(1),
            request: Some(self.call.request.clone()),
        };
        self.leave_window(counts);
        (self.link, self.sent_at, self.is_in_window) = (routes.target_of(&self.call), now, true);
        for out in [&mut counts.by_link[self.link], &mut counts.all] {
            out.add(self.call.kind(), self.age);
        }
        self.stream = links[self.link].send(call);
        self.call.ending.sends += u32::from(self.stream.is_some());
    }

    fn leave_window(&mut self, counts: &mut Counts) {
        if std::mem::take(&mut self.is_in_window) {
            for out in [&mut counts.by_link[self.link], &mut counts.all] {
                out.remove(self.call.kind(), self.age);
            }
        }
    }
}
