//! What one lane writes down: every id that it sent and what it heard, and every wait.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_model::{Timestamp, TxnId};

use crate::record::{Clock, Request, Wait};
use crate::spool::{Log, Spool};
use crate::{Sale, Ticket, Told};

pub struct Logbook {
    clock: Clock,
    next: Cell<Ticket>,
    answered: RefCell<Log<Request>>,
    unanswered: RefCell<Log<Request>>,
    waits: RefCell<Log<Wait>>,
    last_sent: Cell<Duration>,
}

/// A lane's logbook, once every visitor has left.
pub struct LaneLog {
    pub answered: Spool<Request>,
    /// With the holds that were not seen to lapse.
    pub unanswered: Spool<Request>,
    pub waits: Spool<Wait>,
    pub last_sent: Duration,
}

/// An id that is being sent. It goes into the logbook when it is dropped, since until then a
/// duplicate may still hear an answer that must match the first.
pub struct OpenRequest {
    pub id: TxnId,
    pub ticket: Ticket,
    request: RefCell<Request>,
    logbook: Rc<Logbook>,
}

impl Logbook {
    pub fn new(lane: u32, clock: Clock) -> Self {
        Self {
            clock,
            next: Ticket { lane, index: 0 }.into(),
            answered: Log::start().into(),
            unanswered: Log::start().into(),
            waits: Log::start().into(),
            last_sent: Cell::default(),
        }
    }

    /// Makes an id for a purchase, or for the refund of one. If it can, one that the system `likes`.
    pub fn open(
        self: &Rc<Self>,
        sale: &Sale,
        reverses: Option<Ticket>,
        likes: impl Fn(TxnId) -> bool,
    ) -> OpenRequest {
        let ticket = self.next.get();
        self.next.set(Ticket { index: ticket.index + 1, ..ticket });
        let mut request = Request::new(ticket, *sale, reverses, self.clock.now_us());
        while !likes(self.clock.id(&request)) && request.salt < u8::MAX {
            request.salt += 1;
        }
        let id = self.clock.id(&request);
        OpenRequest { id, ticket, request: request.into(), logbook: self.clone() }
    }

    pub fn add_wait(&self, wait: Wait) {
        self.waits.borrow_mut().push(wait);
    }

    pub fn finish(self) -> Result<LaneLog> {
        let answered = self.answered.into_inner().finish()?;
        let unanswered = self.unanswered.into_inner().finish()?;
        let logged = answered.len() + unanswered.len();
        assert_eq!(logged, u64::from(self.next.get().index), "every id is in the record");
        let (waits, last_sent) = (self.waits.into_inner().finish()?, self.last_sent.get());
        Ok(LaneLog { answered, unanswered, waits, last_sent })
    }
}

impl OpenRequest {
    pub fn sale(&self) -> Sale {
        self.request.borrow().sale
    }

    pub fn note_send(&self) {
        self.logbook.last_sent.set(self.logbook.clock.now());
    }

    /// Notes an answer. If it contradicts an earlier one, returns that one.
    pub fn hear(&self, told: Told) -> Result<(), Told> {
        self.request.borrow_mut().hear(told, self.logbook.clock.now_us())
    }

    pub fn note_lapse(&self, at: Timestamp) {
        self.request.borrow_mut().lapse = Some((at, self.logbook.clock.now_us()));
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let (request, Logbook { answered, unanswered, .. }) =
            (*self.request.get_mut(), &*self.logbook);
        let is_over = request.outcome.is_some() && !request.awaits_lapse();
        if is_over { answered } else { unanswered }.borrow_mut().push(request);
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::Outcome;

    use super::*;
    use crate::{Places, Section};

    #[test]
    fn a_request_is_logged_with_all_that_was_heard_before_its_last_holder_let_go() {
        let logbook = Rc::new(Logbook::new(7, Clock::starting_at(0, 0)));
        let places = Places::standing(Section { slot: 0, event: 0, block: 0 }, 1);
        let open = || Rc::new(logbook.open(&Sale { buyer: 0, places, amount: 40 }, None, |_| true));
        let (abandoned, first) = (open(), open());
        let duplicate = first.clone();
        drop((abandoned, first));
        let [outcome, other] = [1, 2].map(|at| Outcome::Committed(Timestamp(at)));
        assert_eq!(
            [outcome, other].map(|it| duplicate.hear(it.into())),
            [Ok(()), Err(outcome.into())]
        );
        drop(duplicate);

        let log = Rc::into_inner(logbook).unwrap().finish().unwrap();
        let only = |log: Spool<Request>| log.to_vec().unwrap().pop().unwrap();
        let [answered, unanswered] = [log.answered, log.unanswered].map(only);
        assert_eq!((answered.ticket.index, answered.outcome), (1, Some(outcome)));
        assert_eq!((unanswered.ticket.index, unanswered.outcome), (0, None));
    }
}
