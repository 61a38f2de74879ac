//! Who gives way when a connection is accepted and the strangers' places are full.
//!
//! Ordinarily it waits, and so does the system's queue behind it. That is right for a pool that opens a thousand
//! connections at once, since each soon shows a token and frees its place. But strangers that stall would make
//! everybody wait for all of them. So once the queue is slow there is a *flood*, and the queue is kept moving:
//! each new connection takes the place of a stranger, from the address that deserves it least.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::{sync::oneshot, time::Instant};

/// Time for a handshake and a request. Except in a flood, a stranger is safe from newcomers for that long.
pub const GRACE: Duration = Duration::from_millis(500);
/// A flood, and that an address has stalled, are remembered for this long.
const MEMORY: Duration = Duration::from_secs(10);
/// A queue this slow shows that handshakes are begun faster than the node can answer them.
const BEHIND: Duration = Duration::from_millis(50);
/// So many addresses are remembered, in a few megabytes. Then they are all forgotten.
const ADDRESSES: usize = 50_000;

/// An IPv4 address or an IPv6 network, since one host can use all of the addresses in that.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Source(IpAddr);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    /// For a place to come free, or for a stranger to have had its grace.
    Wait,
    /// A stranger has been told to leave.
    Displace,
    Close,
}

#[derive(Default)]
pub struct Crowd(Mutex<State>);

#[derive(Default)]
struct State {
    /// By their serial numbers. Dropping a sender tells that stranger to leave. No source has an empty map.
    strangers: HashMap<Source, BTreeMap<u64, oneshot::Sender<()>>>,
    serial: u64,
    records: HashMap<Source, Record>,
    flooded: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    welcomed: Option<Instant>,
    stalled: Option<Instant>,
    displaced: Option<Instant>,
}

/// The worst is the greatest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Conduct {
    /// Its connections are showing tokens right now.
    Calling,
    Unknown,
    /// It has lately lost a place. A quick flood loses each before it is answered, and so is never found to stall.
    Returning,
    /// It has lately had a handshake answered, and asked for nothing.
    Stalling,
}

/// One stranger's part in the crowd, until it is dropped.
pub struct Ticket {
    crowd: Arc<Crowd>,
    source: Source,
    serial: u64,
    displaced: oneshot::Receiver<()>,
}

impl Crowd {
    /// For a connection that finds the places full, and has `waited` in the system's queue.
    pub fn admit(&self, source: Source, waited: Duration) -> Admission {
        let (mut state, now) = (self.state(), Instant::now());
        if waited < GRACE && !is_within(MEMORY, state.flooded, now) {
            return Admission::Wait;
        }
        state.flooded = Some(now);
        if waited >= BEHIND && state.conduct(source, now) == Conduct::Stalling {
            return Admission::Close;
        }
        let Some((source, serial)) = state.least_deserving(now) else { return Admission::Wait };
        state.remove(source, serial);
        state.record(source).displaced = Some(now);
        Admission::Displace
    }

    pub fn join(self: &Arc<Self>, source: Source) -> Ticket {
        let (mut state, (displace, displaced)) = (self.state(), oneshot::channel());
        state.serial += 1;
        let serial = state.serial;
        state.strangers.entry(source).or_default().insert(serial, displace);
        Ticket { crowd: self.clone(), source, serial, displaced }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic stops the node")
    }
}

impl State {
    fn conduct(&self, source: Source, now: Instant) -> Conduct {
        match self.records.get(&source) {
            Some(record) if is_within(GRACE, record.welcomed, now) => Conduct::Calling,
            Some(record) if is_within(MEMORY, record.stalled, now) => Conduct::Stalling,
            Some(record) if is_within(MEMORY, record.displaced, now) => Conduct::Returning,
            _ => Conduct::Unknown,
        }
    }

    /// Of the sources with the worst conduct, it is the one with most strangers, and then its oldest.
    fn least_deserving(&self, now: Instant) -> Option<(Source, u64)> {
        let ranked = self.strangers.iter().filter_map(|(&source, own)| {
            Some(((self.conduct(source, now), own.len(), Reverse(*own.keys().next()?)), source))
        });
        let ((conduct, _, Reverse(serial)), source) = ranked.max_by(|a, b| a.0.cmp(&b.0))?;
        (conduct != Conduct::Calling).then_some((source, serial))
    }

    fn remove(&mut self, source: Source, serial: u64) {
        let Some(own) = self.strangers.get_mut(&source) else { return };
        own.remove(&serial);
        if own.is_empty() {
            self.strangers.remove(&source);
        }
    }

    fn record(&mut self, source: Source) -> &mut Record {
        if self.records.len() >= ADDRESSES {
            self.records.clear();
        }
        self.records.entry(source).or_default()
    }
}

fn is_within(span: Duration, then: Option<Instant>, now: Instant) -> bool {
    then.is_some_and(|then| now - then < span)
}

impl Ticket {
    pub async fn displaced(&mut self) {
        let _ = (&mut self.displaced).await;
    }

    pub fn note_welcome(self) {
        *self.crowd.state().record(self.source) =
            Record { welcomed: Some(Instant::now()), ..Record::default() };
    }

    pub fn note_stall(self) {
        self.crowd.state().record(self.source).stalled = Some(Instant::now());
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.crowd.state().remove(self.source, self.serial);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::advance;

    use super::{Admission::*, *};

    const AT_ONCE: Duration = Duration::ZERO;

    fn host(number: u8) -> Source {
        IpAddr::from([10, 0, 0, number]).into()
    }

    fn is_displaced(ticket: &mut Ticket) -> bool {
        ticket.displaced().now_or_never().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn only_in_a_flood_does_the_address_with_most_strangers_lose_its_oldest() {
        let crowd = Arc::<Crowd>::default();
        let mut tickets = [1, 2, 2, 2].map(|number| crowd.join(host(number)));
        let admit = |waited| crowd.admit(host(3), waited);
        assert_eq!([AT_ONCE, GRACE, AT_ONCE].map(admit), [Wait, Displace, Displace]);
        assert_eq!(tickets.each_mut().map(is_displaced), [false, true, true, false]);
        advance(MEMORY).await;
        assert_eq!(admit(AT_ONCE), Wait);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_has_stalled_gives_way_first_and_gets_nothing_from_a_node_that_is_behind()
     {
        let crowd = Arc::<Crowd>::default();
        crowd.join(host(2)).note_stall();
        let mut tickets = [1, 1, 2].map(|number| crowd.join(host(number)));
        assert_eq!([2, 3].map(|number| crowd.admit(host(number), GRACE)), [Close, Displace]);
        assert_eq!(tickets.each_mut().map(is_displaced), [false, false, true]);
        assert_eq!(crowd.admit(host(2), AT_ONCE), Displace);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pool_that_is_showing_tokens_loses_nothing_however_slow_the_queue_is() {
        let crowd = Arc::<Crowd>::default();
        crowd.join(host(1)).note_welcome();
        crowd.join(host(1)).note_stall();
        let _opening = crowd.join(host(1));
        assert_eq!([1, 2].map(|number| crowd.admit(host(number), MEMORY)), [Wait, Wait]);
        advance(GRACE).await;
        assert_eq!(crowd.admit(host(2), AT_ONCE), Displace);
    }

    #[tokio::test(start_paused = true)]
    async fn addresses_that_keep_coming_back_give_way_before_an_older_newcomer_but_are_let_in() {
        let crowd = Arc::<Crowd>::default();
        let (mut flood, mut newcomer) = (crowd.join(host(1)), crowd.join(host(2)));
        for _ in 0..3 {
            assert_eq!(crowd.admit(host(1), GRACE), Displace);
            assert_eq!([&mut flood, &mut newcomer].map(is_displaced), [true, false]);
            flood = crowd.join(host(1));
        }
    }

    #[test]
    fn an_ipv6_network_is_one_source_but_ipv4_callers_of_an_ipv6_port_are_not() {
        let source = |text: &str| Source::from(text.parse::<IpAddr>().unwrap());
        assert!(source("fd00::1") == source("fd00::2") && source("fd00::1") != source("fd01::1"));
        assert!(source("::ffff:10.0.0.1") == host(1) && source("::ffff:10.0.0.2") == host(2));
    }
}
