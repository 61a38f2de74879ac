//! The queue between the API's threads and the node's own thread.
//!
//! Waking another core costs more than handling a transaction, so everything crosses in batches.
//! The node is woken only when its queue stops being empty, and a [`Mailbox`] only once a turn,
//! after all of that turn's responses are in it.
//!
//! A turn takes only so many requests. Otherwise a flood of them would make each turn long, and the
//! transactions under way, which need several turns each, would crawl. What does not fit waits here
//! or is turned away here, at no cost to the node.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::{collections::VecDeque, future::poll_fn, time::Duration};

use ledgerline_protocol::{Request, RequestId, Response, Unavailable};
use slab::Slab;

/// What may wait for the node's next turn. The node bounds what it has taken.
const QUEUED_REQUESTS: usize = 32_768;
const QUEUED_BYTES: usize = 64 << 20;
const REQUESTS_PER_TURN: usize = 4_096;
/// Further places, at the front, for status, leaders and tokens: an overloaded node must not look
/// dead. Half are open to `resolve`: it must not hide outcomes either.
const URGENT_REQUESTS: usize = 1_024;
/// Once a mailbox holds this much that was read, further reads are answered as overloaded.
const UNTAKEN_BYTES: usize = 64 << 20;
/// The node answers by a request's timeout, unless its thread is stuck. This is for when it is.
const GRACE: Duration = Duration::from_millis(250);

/// `wake` must make the node's thread call [`Inbox::drain`] again, even if it is awake just now.
pub fn channel(wake: impl Fn() + Send + Sync + 'static) -> (NodeHandle, Inbox) {
    let shared = Arc::new(Shared { queue: Mutex::default(), wake: Box::new(wake) });
    let inbox = Inbox {
        shared: shared.clone(),
        taken: Vec::new(),
        unanswered: Slab::new(),
        serial: 0,
        to_wake: Vec::new(),
    };
    (NodeHandle(shared), inbox)
}

struct Shared {
    queue: Mutex<Queue>,
    wake: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct Queue {
    urgent: Vec<(Mailbox, Letter)>,
    letters: VecDeque<(Mailbox, Letter)>,
    bytes: usize,
}

/// A request, and the tag under which its response comes back.
pub(crate) struct Letter {
    pub tag: u64,
    pub request: Request,
    pub timeout: Duration,
}

/// The API's end.
#[derive(Clone)]
pub struct NodeHandle(Arc<Shared>);

impl NodeHandle {
    /// Each letter gets one response in `mailbox`: at once, if the queue is full.
    pub(crate) fn submit(&self, mailbox: &Mailbox, letters: impl IntoIterator<Item = Letter>) {
        let mut queue = lock(&self.0.queue);
        let was_empty = queue.is_empty();
        letters.into_iter().for_each(|letter| queue.push(mailbox, letter));
        let needs_waking = was_empty && !queue.is_empty();
        drop(queue);
        if needs_waking {
            (self.0.wake)();
        }
    }

    /// One request on its own.
    pub async fn call(&self, request: Request, timeout: Duration) -> Response {
        let (mailbox, mut responses) = (Mailbox::default(), VecDeque::new());
        self.submit(&mailbox, [Letter { tag: 0, request, timeout }]);
        let arrival = poll_fn(|context| mailbox.poll_take(context, &mut responses));
        match tokio::time::timeout(timeout + GRACE, arrival).await {
            Ok(()) => responses.pop_front().expect("it has arrived").1.decoded(),
            Err(_) => Response::Unavailable(Unavailable::TimedOut),
        }
    }
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.letters.is_empty()
    }

    fn push(&mut self, mailbox: &Mailbox, letter: Letter) {
        let urgent_places = match letter.request {
            Request::Leaders | Request::Admin(..) | Request::Registry => URGENT_REQUESTS,
            Request::Resolve(_) => URGENT_REQUESTS / 2,
            _ => 0,
        };
        let bytes = self.bytes + letter.bytes();
        if self.urgent.len() < urgent_places {
            self.urgent.push((mailbox.clone(), letter));
        } else if self.letters.len() < QUEUED_REQUESTS && bytes <= QUEUED_BYTES {
            self.bytes = bytes;
            self.letters.push_back((mailbox.clone(), letter));
        } else {
            mailbox.deliver(letter.tag, Response::Unavailable(Unavailable::Overloaded));
        }
    }

    fn take(&mut self, taken: &mut Vec<(Mailbox, Letter)>) {
        taken.append(&mut self.urgent);
        let letters = self.letters.drain(..self.letters.len().min(REQUESTS_PER_TURN));
        taken.extend(letters.inspect(|(_, letter)| self.bytes -= letter.bytes()));
    }
}

impl Letter {
    fn bytes(&self) -> usize {
        match &self.request {
            Request::Commit(plan) => plan.bytes(),
            Request::Read(plan) => plan.parts.iter().map(|part| part.queries.len()).sum(),
            _ => 0,
        }
    }
}

/// The node's end.
pub struct Inbox {
    shared: Arc<Shared>,
    taken: Vec<(Mailbox, Letter)>,
    unanswered: Slab<(Mailbox, u64)>,
    /// A request's id is this, then its place in `unanswered`. Places are reused at once, and a
    /// late message about an earlier request must not be taken for the answer to a new one.
    serial: u64,
    to_wake: Vec<Waker>,
}

const PLACE_BITS: u32 = 24;

impl Inbox {
    /// One turn's requests. If more are waiting, the node is woken again.
    pub fn drain(&mut self) -> impl Iterator<Item = (RequestId, Request, Duration)> {
        let mut queue = lock(&self.shared.queue);
        queue.take(&mut self.taken);
        let has_more = !queue.is_empty();
        drop(queue);
        if has_more {
            (self.shared.wake)();
        }
        self.taken.drain(..).map(|(mailbox, Letter { tag, request, timeout })| {
            let place = self.unanswered.insert((mailbox, tag)) as u64;
            assert!(place < 1 << PLACE_BITS, "the node bounds the requests that it keeps");
            self.serial += 1;
            (RequestId(self.serial << PLACE_BITS | place), request, timeout)
        })
    }

    /// Delivers one turn's responses.
    pub fn respond(&mut self, responses: impl IntoIterator<Item = (RequestId, Response)>) {
        for (id, response) in responses {
            let (mailbox, tag) = self.unanswered.remove((id.0 % (1 << PLACE_BITS)) as usize);
            self.to_wake.extend(mailbox.deliver(tag, response));
        }
        self.to_wake.drain(..).for_each(Waker::wake);
    }
}

/// Where the responses for one stream, or one call, collect. Its owner must poll it after
/// submitting, and bounds it by bounding what it submits.
#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Mutex<Mail>>);

#[derive(Default)]
struct Mail {
    responses: Vec<(u64, Response)>,
    read_bytes: usize,
    reader: Option<Waker>,
}

impl Mailbox {
    /// Moves whatever has arrived to the end of `taken`.
    pub fn poll_take(&self, context: &Context, taken: &mut VecDeque<(u64, Response)>) -> Poll<()> {
        let mut mail = lock(&self.0);
        if mail.responses.is_empty() {
            mail.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        taken.extend(mail.responses.drain(..));
        mail.read_bytes = 0;
        Poll::Ready(())
    }

    /// Returns the reader, if it is waiting.
    fn deliver(&self, tag: u64, mut response: Response) -> Option<Waker> {
        let mut mail = lock(&self.0);
        match &response {
            Response::Gathered(_) if mail.read_bytes >= UNTAKEN_BYTES => {
                response = Response::Unavailable(Unavailable::Overloaded);
            }
            Response::Gathered(read) => mail.read_bytes += read.bytes(),
            _ => {}
        }
        mail.responses.push((tag, response));
        mail.reader.take()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::task::Wake;

    use ledgerline_model::Timestamp;
    use ledgerline_protocol::{Gathered, Readings};

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    fn work() -> Request {
        Request::Read(ledgerline_protocol::ReadPlan { snapshot: None, parts: Vec::new() })
    }

    fn letters(count: usize, request: Request) -> impl Iterator<Item = Letter> {
        let timeout = Duration::from_secs(1);
        (0..count as u64).map(move |tag| Letter { tag, request: request.clone(), timeout })
    }

    #[test]
    fn each_side_is_woken_once_for_a_whole_turn() {
        let (node, reader) = (Arc::new(Wakes::default()), Arc::new(Wakes::default()));
        let (node_waker, reader_waker) = (Waker::from(node.clone()), Waker::from(reader.clone()));
        let (handle, mut inbox) = channel(move || node_waker.wake_by_ref());
        let (mailbox, context) = (Mailbox::default(), Context::from_waker(&reader_waker));
        let mut responses = VecDeque::new();

        handle.submit(&mailbox, letters(3, work()));
        handle.submit(&mailbox, letters(2, work()));
        assert!(mailbox.poll_take(&context, &mut responses).is_pending());
        let turn: Vec<_> = inbox.drain().map(|(id, ..)| (id, Response::Done)).collect();
        inbox.respond(turn.iter().cloned().rev());
        assert_eq!((node.0.load(SeqCst), reader.0.load(SeqCst)), (1, 1));
        assert!(mailbox.poll_take(&context, &mut responses).is_ready());
        assert_eq!(responses.iter().map(|(tag, _)| *tag).collect::<Vec<_>>(), [1, 0, 2, 1, 0]);

        handle.submit(&mailbox, letters(5, work()));
        assert_eq!(node.0.load(SeqCst), 2);
        assert!(inbox.drain().all(|(id, ..)| turn.iter().all(|(earlier, _)| *earlier != id)));
    }

    #[test]
    fn reads_that_nobody_takes_are_not_kept_without_bound() {
        let mut gathered = Gathered::new(Timestamp(1));
        gathered
            .add(vec![0], Readings { answers: vec![0; UNTAKEN_BYTES / 2].into(), stale: false });
        let read = Response::Gathered(gathered);
        let mailbox = Mailbox::default();
        for _ in 0..2 {
            (0..3).for_each(|tag| drop(mailbox.deliver(tag, read.clone())));
            let mut taken = VecDeque::new();
            let _ = mailbox.poll_take(&Context::from_waker(Waker::noop()), &mut taken);
            let kept = taken.iter().map(|(_, response)| matches!(response, Response::Gathered(_)));
            assert!(kept.eq([true, true, false]));
        }
    }

    #[test]
    fn a_full_queue_sheds_work_but_still_takes_questions_about_health() {
        let (handle, mut inbox) = channel(|| ());
        let (mailbox, mut shed) = (Mailbox::default(), VecDeque::new());
        handle.submit(&mailbox, letters(QUEUED_REQUESTS + 1, work()));
        handle.submit(&mailbox, letters(1, Request::Leaders));
        assert!(mailbox.poll_take(&Context::from_waker(Waker::noop()), &mut shed).is_ready());
        assert!(matches!(
            Vec::from(shed)[..],
            [(_, Response::Unavailable(Unavailable::Overloaded))]
        ));
        let turns = std::iter::repeat_with(|| inbox.drain().count()).take_while(|&count| count > 0);
        assert_eq!(turns.sum::<usize>(), QUEUED_REQUESTS + 1);
    }

    #[test]
    fn a_flood_is_taken_a_little_at_a_time_and_questions_about_health_go_first() {
        let wakes = Arc::new(Wakes::default());
        let waker = Waker::from(wakes.clone());
        let (handle, mut inbox) = channel(move || waker.wake_by_ref());
        handle.submit(&Mailbox::default(), letters(REQUESTS_PER_TURN + 1, work()));
        handle.submit(&Mailbox::default(), letters(1, Request::Leaders));
        let turn: Vec<_> = inbox.drain().map(|(_, request, _)| request).collect();
        assert!(matches!(turn[0], Request::Leaders) && turn.len() == REQUESTS_PER_TURN + 1);
        assert_eq!(wakes.0.load(SeqCst), 2, "it must come back for the rest");
        assert_eq!((inbox.drain().count(), wakes.0.load(SeqCst)), (1, 2));
    }
}
