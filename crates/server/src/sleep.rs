//! How the core thread sleeps: until a socket is ready, another thread rings, or a deadline.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::{io, thread, time::Duration};

use ledgerline_protocol::{Clock, Every, Moment};
use mio::{Events, Poll, Registry, Token, Waker, event::Event};

use crate::os::{self, Alarm, Scheduler};
use crate::steal::StealMeter;

/// Stands for the bell and the alarm. Every other token is the network's.
const WAKE: Token = Token(usize::MAX);
/// Waking this late means that the process was stalled.
pub const STALL: Duration = Duration::from_millis(10);
/// The system may draw any sleep out by nearly as much.
const SHORTEST_SLEEP: Duration = Duration::from_micros(80);
const METERING_PERIOD: Duration = Duration::from_millis(20);
/// Reading the scheduler's figures takes several system calls.
const SCHEDULER_PERIOD: Duration = Duration::from_millis(50);
const STEAL_PERIOD: Duration = Duration::from_secs(1);

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const RUNG: u8 = 2;
/// Asleep for so short a time that a knock can wait.
const DOZING: u8 = 3;

pub struct Sleeper {
    poll: Poll,
    events: Events,
    alarm: Alarm,
    bell: Arc<Bell>,
    /// The next sleep is a short one, which no knock need end.
    pub is_dozing: bool,
    /// Nothing but its deadline ends the next sleep before this, so that what arrives is taken together.
    pub deaf_until: Moment,
    metered: Clock,
    metering: Every,
    scheduler: Scheduler,
    asking_the_scheduler: Every,
    steal: StealMeter,
    reading_steal: Every,
}

/// Makes the core thread take another turn. It costs a system call only if that thread sleeps.
pub struct Bell {
    state: AtomicU8,
    waker: Waker,
}

impl Bell {
    pub fn ring(&self) {
        if matches!(self.state.swap(RUNG, SeqCst), ASLEEP | DOZING) {
            self.waker.wake().expect("the waker is open");
        }
    }

    /// Rings, unless the thread is about to wake by itself.
    pub fn knock(&self) {
        // An exchange, so that the swap which ends the doze sees whatever was queued before this.
        if self.state.compare_exchange(DOZING, DOZING, SeqCst, SeqCst).is_err() {
            self.ring();
        }
    }
}

impl Sleeper {
    /// Call it on the thread that will sleep.
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKE)?;
        Ok(Self {
            events: Events::with_capacity(4096),
            alarm: Alarm::new(poll.registry(), WAKE)?,
            bell: Arc::new(Bell { state: AtomicU8::new(AWAKE), waker }),
            is_dozing: false,
            deaf_until: Moment::default(),
            metered: Clock::default(),
            scheduler: Scheduler::of_this_thread(),
            asking_the_scheduler: Every::new(SCHEDULER_PERIOD),
            steal: StealMeter::default(),
            reading_steal: Every::new(STEAL_PERIOD),
            metering: Every::new(METERING_PERIOD),
            poll,
        })
    }

    pub fn bell(&self) -> Arc<Bell> {
        self.bell.clone()
    }

    /// It takes a file descriptor, and its clones take none.
    pub fn registry(&self) -> io::Result<Arc<Registry>> {
        self.poll.registry().try_clone().map(Arc::new)
    }

    /// Reports the ready sockets and returns the time. It may return early.
    pub fn sleep_until(&mut self, due: Moment, mut ready: impl FnMut(&Event)) -> io::Result<Clock> {
        let mut now = os::monotonic();
        let deaf_for = self.deaf_until.min(due) - now;
        if deaf_for >= SHORTEST_SLEEP {
            thread::sleep(deaf_for);
            now = os::monotonic();
        }
        let sleep = if self.is_dozing { DOZING } else { ASLEEP };
        let timeout = if due <= now || self.bell.state.swap(sleep, SeqCst) == RUNG {
            Some(Duration::ZERO)
        } else {
            self.alarm.set(now, due)?
        };
        self.poll(timeout, &mut ready)?;
        // A swap, so that whatever was queued before a ring that this erases is visible.
        self.bell.state.swap(AWAKE, SeqCst);

        let mut clock = os::clock(self.metered);
        if self.metering.is_due(clock.now) {
            clock.worked = os::cpu_time();
            if self.asking_the_scheduler.is_due(clock.now) {
                clock.queued = self.scheduler.run_queue_time().unwrap_or(clock.queued);
                clock.helpers_worked = os::process_cpu_time().saturating_sub(clock.worked);
            }
            if self.reading_steal.is_due(clock.now) {
                clock.stolen_percent = self.steal.read();
                clock.idle_percent = self.steal.idle_percent();
            }
            self.metered = clock;
        }
        if clock.now - due > STALL {
            // The stall may have come after the poll. The node must hear what arrived during it
            // before it sees how much time has passed, or it would take its leader for dead.
            self.poll(Some(Duration::ZERO), &mut ready)?;
        }
        Ok(clock)
    }

    /// Sleeps, and then has the caller `take` its input. The clock is read after that, so the node never counts from a
    /// moment before something was sent, wherever the thread may have been paused.
    pub fn gather<S>(
        &mut self,
        due: Moment,
        sockets: &mut S,
        ready: fn(&mut S, &Event),
        mut take: impl FnMut(&mut S, Moment),
    ) -> io::Result<Clock> {
        let woken = self.sleep_until(due, |event| ready(sockets, event))?;
        take(sockets, woken.now);
        let clock = os::clock(woken);
        if clock.now - woken.now <= STALL {
            return Ok(clock);
        }
        // As after a stall in its sleep, the node must first hear what arrived meanwhile.
        self.poll(Some(Duration::ZERO), |event| ready(sockets, event))?;
        take(sockets, clock.now);
        Ok(os::clock(clock))
    }

    fn poll(&mut self, timeout: Option<Duration>, ready: impl FnMut(&Event)) -> io::Result<()> {
        match self.poll.poll(&mut self.events, timeout) {
            Ok(()) => self.events.iter().filter(|event| event.token() != WAKE).for_each(ready),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn an_earlier_deadline_replaces_a_later_one_and_the_later_is_still_met() {
        let mut sleeper = Sleeper::new().unwrap();
        sleeper.alarm.set(os::monotonic(), os::monotonic() + HOUR).unwrap();
        for _ in 0..20 {
            let due = os::monotonic() + Duration::from_micros(300);
            assert!(sleeper.sleep_until(due, |_| ()).unwrap().now < due + HOUR / 2);
        }
    }

    #[test]
    fn a_knock_is_a_ring_unless_the_thread_dozes() {
        let bell = Sleeper::new().unwrap().bell();
        for (before, after) in [(AWAKE, RUNG), (ASLEEP, RUNG), (DOZING, DOZING)] {
            bell.state.store(before, SeqCst);
            bell.knock();
            assert_eq!(bell.state.load(SeqCst), after);
        }
    }

    /// A lost ring makes this hang.
    #[test]
    fn no_ring_is_lost() {
        let mut sleeper = Sleeper::new().unwrap();
        let (bell, (queue, queued)) = (sleeper.bell(), mpsc::channel());
        let (ask, asked) = mpsc::channel();
        std::thread::spawn(move || {
            for () in asked {
                queue.send(()).unwrap();
                bell.ring();
            }
        });
        for _ in 0..5_000 {
            ask.send(()).unwrap();
            while queued.try_recv().is_err() {
                sleeper.sleep_until(os::monotonic() + HOUR, |_| ()).unwrap();
            }
        }
    }

    #[test]
    fn a_turns_clock_is_later_than_all_of_its_input_despite_pauses() {
        let mut taken_at = Vec::new();
        let take = |taken_at: &mut Vec<Moment>, _| {
            thread::sleep(2 * STALL);
            taken_at.push(os::monotonic());
        };
        let clock = Sleeper::new().unwrap().gather(Moment(0), &mut taken_at, |_, _| {}, take);
        assert!(clock.unwrap().now >= *taken_at.last().unwrap(), "input is later than its turn");
        assert_eq!(taken_at.len(), 2, "what arrived during the pause is not heard");
    }
}
