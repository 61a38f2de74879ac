//! The queue between the API's threads and the node's own thread.
//!
//! Waking another core costs more than handling a transaction, so everything crosses in batches.
//! The node is woken only when its queue stops being empty, and a [`Mailbox`] only once a turn,
//! after all of that turn's responses are in it.
//!
//! A turn takes only so many requests. Otherwise a flood of them would make each turn long, and the
//! transactions under way, which need several turns each, would crawl. What does not fit waits in
//! the `queue`, is turned away there, or times out there, at no cost to the node.
//!
//! On a crowded node, a stream's request is let into the queue only if its `window` has room.
//!
//! A request needs its `warrant` as it leaves the queue, and for as long as the node works on it.

mod intake;
mod multiplexed;
mod queue;
mod warrant;
pub(crate) mod window;

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{
    AtomicBool, AtomicU64, Ordering::Acquire, Ordering::Relaxed, Ordering::Release,
};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::{future::poll_fn, mem, ops::Deref, time::Duration};

use ledgerline_model::{Topology, TxnId};
use ledgerline_protocol::timing::PROMISE;
use ledgerline_protocol::{ClientWindows, Moment, Request, RequestId, Response, Unavailable};
use slab::Slab;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

pub(crate) use self::intake::Intake;
use self::multiplexed::Service;
pub(crate) use self::multiplexed::{Arrival, Multiplexed};
use self::queue::{Queue, Waiting};
use self::warrant::{Phase, Warrant};
use self::window::Counted;
use crate::auth::lease::Lease;
use crate::limits::answers::{self, Account, Charge};

/// The node answers by a request's timeout, unless its thread is stuck. This is for when it is.
pub(crate) const GRACE: Duration = Duration::from_millis(250);
/// The node's timers give it several turns a second. Its peers replace a leader that has taken none
/// for about this long, so from here on it is of no use to them.
const STUCK_AFTER: Duration = Duration::from_secs(1);
/// A review looks at every request, so callers that keep leaving cause one only this often.
const DEPARTURES_EVERY: Duration = Duration::from_millis(250);
/// Over all streams. A call counts until its reply is in a frame, and takes some 200 bytes by then.
const UNANSWERED_CALLS: usize = 512 << 10;

/// `wake` must make the node's thread call [`Inbox::drain`] again, even if it is awake just now.
pub fn channel(wake: impl Fn() + Send + Sync + 'static) -> (NodeHandle, Inbox) {
    let shared = Arc::new(Shared {
        queue: Mutex::default(),
        last_turn: Mutex::new(Instant::now()),
        date: Mutex::default(),
        topology: Mutex::default(),
        windows: Mutex::default(),
        service: Mutex::default(),
        began: Instant::now(),
        answers: Account::default(),
        shed: Default::default(),
        phase: watch::Sender::default(),
        needs_review: AtomicBool::new(false),
        has_departures: AtomicBool::new(false),
        wake: Box::new(wake),
    });
    let inbox = Inbox {
        shared: shared.clone(),
        taken: Vec::new(),
        unanswered: Slab::new(),
        serial: 0,
        first_lapse: None,
        last_review: Instant::now(),
        to_wake: Vec::new(),
    };
    (NodeHandle { shared, lease: Lease::default(), connection: None }, inbox)
}

struct Shared {
    queue: Mutex<Queue>,
    last_turn: Mutex<Instant>,
    /// The date as the node last knew it, and when that was.
    date: Mutex<Option<(u64, Instant)>>,
    /// Once the node has had a later one than it started with.
    topology: Mutex<Option<Arc<Topology>>>,
    windows: Mutex<ClientWindows>,
    service: Mutex<Service>,
    began: Instant,
    /// What all clients have yet to collect.
    answers: Account,
    /// By [`Shed`].
    shed: [AtomicU64; 4],
    phase: watch::Sender<Phase>,
    /// Some request that the node has taken may have lost its warrant.
    needs_review: AtomicBool,
    /// Some caller has left before all its requests were answered.
    has_departures: AtomicBool,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// Why a request was turned away here, where the node's own counters do not see it.
#[derive(Clone, Copy)]
pub(crate) enum Shed {
    BeyondWindow,
    QueueFull,
    TimedOutInQueue,
    AnswersUncollected,
}

impl Shared {
    fn shed(&self, tag: u64, why: Shed) -> Delivery {
        self.shed[why as usize].fetch_add(1, Relaxed);
        let cause = match why {
            Shed::BeyondWindow | Shed::QueueFull | Shed::AnswersUncollected => {
                Unavailable::Overloaded
            }
            Shed::TimedOutInQueue => Unavailable::TimedOut,
        };
        Delivery::new(tag, Response::Unavailable(cause))
    }
}

/// A request, and the tag under which its response comes back.
pub(crate) struct Letter {
    pub tag: u64,
    pub request: Request,
    pub timeout: Duration,
    pub counted: Counted,
}

/// The response to a [`Letter`].
pub(crate) struct Delivery {
    pub tag: u64,
    /// The id that the node was asked to commit, look up or resolve.
    pub about: Option<TxnId>,
    pub response: Response,
    /// A read's answer counts as uncollected until this is dropped.
    pub charge: Option<[Charge; 2]>,
}

impl Delivery {
    pub fn new(tag: u64, response: Response) -> Self {
        Self { tag, about: None, response, charge: None }
    }

    /// The size of the answer that has yet to be decoded, if this is one.
    pub fn bytes(&self) -> usize {
        if let Response::Gathered(read) = &self.response { read.bytes() } else { 0 }
    }
}

/// The API's end.
#[derive(Clone)]
pub struct NodeHandle {
    shared: Arc<Shared>,
    /// Of the token that its requests are made for.
    lease: Lease,
    /// That which they came on, if it can carry many at once.
    connection: Option<Arc<Multiplexed>>,
}

impl NodeHandle {
    pub(crate) fn acting_for(&self, lease: &Lease) -> Self {
        Self { shared: self.shared.clone(), lease: lease.clone(), connection: None }
    }

    pub(crate) fn on(self, connection: Option<Arc<Multiplexed>>) -> Self {
        Self { connection, ..self }
    }

    pub(crate) fn lease(&self) -> &Lease {
        &self.lease
    }

    pub(crate) fn mailbox(&self) -> OwnMailbox {
        let slot = Slot { lease: self.lease.clone(), ..Slot::default() };
        OwnMailbox(Mailbox(Arc::new(slot)), self.shared.clone())
    }

    /// From now on no commit, read or question about an id is begun. Each connection is asked to
    /// close once it has had its answers.
    pub fn leave(&self) {
        self.shared.phase.send_replace(Phase::Leaving);
    }

    /// Answers those that are still under way, as if they had timed out.
    pub fn give_up(&self) {
        self.shared.phase.send_replace(Phase::GivingUp);
        self.review();
    }

    pub(crate) async fn leaving(&self) {
        let _ = self.shared.phase.subscribe().wait_for(|&phase| phase >= Phase::Leaving).await;
    }

    /// Whether some answer has yet to be written to its connection.
    pub fn has_unsent_answers(&self) -> bool {
        self.shared.answers.bytes() > 0
    }

    /// Has the node stop working on the requests that have lost their warrants.
    pub(crate) fn review(&self) {
        self.shared.needs_review.store(true, Release);
        (self.shared.wake)();
    }

    /// Each letter gets one response in `mailbox`: at once, if the queue is full.
    pub(crate) fn submit(&self, mailbox: &Mailbox, letters: impl IntoIterator<Item = Letter>) {
        let (mut queue, mut reader) = (lock(&self.shared.queue), None);
        let was_empty = queue.is_empty();
        queue.push(mailbox, letters, Instant::now(), |tag| {
            reader = mailbox.deliver(self.shared.shed(tag, Shed::QueueFull)).or(reader.take());
        });
        let needs_waking = was_empty && !queue.is_empty();
        drop(queue);
        reader.into_iter().for_each(Waker::wake);
        if needs_waking {
            (self.shared.wake)();
        }
    }

    /// How many commits and reads it is worth decoding for this mailbox. Any more would be shed.
    pub(crate) fn room_for(&self, mailbox: &Mailbox) -> usize {
        lock(&self.shared.queue).room_for(mailbox)
    }

    /// Whether the streams have so many replies to come that each must keep to a few, of any kind.
    pub(crate) fn is_swamped(&self) -> bool {
        lock(&self.shared.windows).unanswered() > UNANSWERED_CALLS
    }

    /// The response to a request that is not submitted.
    pub(crate) fn turn_away(&self, tag: u64, why: Shed) -> Delivery {
        self.shared.shed(tag, why)
    }

    fn now(&self) -> Moment {
        Moment::default() + self.shared.began.elapsed()
    }

    /// The response in place of a read's answer for which there is no room.
    pub(crate) fn drop_answer(&self) -> Response {
        self.shared.shed(0, Shed::AnswersUncollected).response
    }

    pub(crate) fn count_of(&self, why: Shed) -> u64 {
        self.shared.shed[why as usize].load(Relaxed)
    }

    /// One request on its own, other than a read.
    pub async fn call(&self, request: Request, timeout: Duration) -> Response {
        self.exchange(request, timeout).await.response
    }

    pub(crate) async fn exchange(&self, request: Request, timeout: Duration) -> Delivery {
        let letter = Letter::new(0, request, timeout);
        let Some(connection) = &self.connection else { return self.post(letter).await };
        let Some((call, counted)) = connection.admit(self, &letter.request) else {
            return self.turn_away(0, Shed::BeyondWindow);
        };
        let delivery = self.post(Letter { counted, ..letter }).await;
        call.end(&delivery.response);
        delivery
    }

    async fn post(&self, letter: Letter) -> Delivery {
        let (mailbox, mut deliveries, timeout) = (self.mailbox(), VecDeque::new(), letter.timeout);
        self.submit(&mailbox, [letter]);
        let arrival = poll_fn(|context| mailbox.poll_take(context, &mut deliveries));
        match tokio::time::timeout(timeout + GRACE, arrival).await {
            Ok(()) => deliveries.pop_front().expect("it has arrived"),
            Err(_) => Delivery::new(0, Response::Unavailable(Unavailable::TimedOut)),
        }
    }

    /// Whether the node's thread is taking turns. This asks nothing of it, so neither a full queue
    /// nor a flood of such questions changes the answer.
    pub(crate) async fn is_turning(&self) -> bool {
        let has_turned = || lock(&self.shared.last_turn).elapsed() < STUCK_AFTER;
        // If the whole process was paused, this thread may merely have been the first to wake.
        has_turned() || {
            sleep(GRACE).await;
            has_turned()
        }
    }

    /// The date by most coordinators' clocks, once the node has heard enough of them.
    pub(crate) fn date_ms(&self) -> Option<u64> {
        lock(&self.shared.date).map(|(unix_ms, then)| unix_ms + then.elapsed().as_millis() as u64)
    }

    pub(crate) fn later_topology(&self) -> Option<Arc<Topology>> {
        lock(&self.shared.topology).clone()
    }

    pub(crate) fn answers(&self) -> &Account {
        &self.shared.answers
    }
}

impl Letter {
    /// One that counts against no window.
    pub fn new(tag: u64, request: Request, timeout: Duration) -> Self {
        Self { tag, request, timeout, counted: Counted::default() }
    }

    fn about(&self) -> Option<TxnId> {
        self.request.txn().map(|txn| txn.id)
    }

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
    taken: Vec<Waiting>,
    /// `None` for one that has been withdrawn, until the node has answered it too.
    unanswered: Slab<Option<Begun>>,
    /// A request's id is this, then its place in `unanswered`. Places are reused at once, and a
    /// late message about an earlier request must not be taken for the answer to a new one.
    serial: u64,
    /// No warrant of the unanswered lapses before this.
    first_lapse: Option<Instant>,
    last_review: Instant,
    to_wake: Vec<Waker>,
}

struct Begun {
    id: RequestId,
    mailbox: Mailbox,
    tag: u64,
    about: Option<TxnId>,
    warrant: Warrant,
    counted: Counted,
}

const PLACE_BITS: u32 = 24;

impl Inbox {
    /// One turn's requests, each with what is left of its timeout. If more are waiting, the node is
    /// woken again. The node must call this in every turn, or it counts as stuck.
    pub fn drain(&mut self) -> impl Iterator<Item = (RequestId, Request, Duration)> {
        let mut queue = lock(&self.shared.queue);
        queue.take(&mut self.taken);
        let has_more = !queue.is_empty();
        drop(queue);
        if has_more {
            (self.shared.wake)();
        }
        let now = Instant::now();
        *lock(&self.shared.last_turn) = now;
        let phase = *self.shared.phase.borrow();
        let Self { shared, taken, unanswered, serial, first_lapse, to_wake, .. } = self;
        taken.drain(..).filter_map(move |Waiting { mailbox, letter, since }| {
            let about = letter.about();
            let (Letter { tag, request, timeout, counted }, lease) = (letter, &mailbox.0.lease);
            let (warrant, mut timeout) =
                (Warrant::of(&request), timeout.saturating_sub(now - since));
            let refusal = match warrant.may_begin(&mailbox, phase, now) {
                Err(refusal) => Some(Delivery::new(tag, refusal)),
                Ok(()) => timeout.is_zero().then(|| shared.shed(tag, Shed::TimedOutInQueue)),
            };
            if let Some(refusal) = refusal {
                to_wake.extend(mailbox.deliver(refusal));
                return None;
            }
            if let Some(end) = warrant.end(lease) {
                *first_lapse = Some(first_lapse.map_or(end, |first| first.min(end)));
                // Its caller should hear how it ended before the lease does.
                if end - now < PROMISE {
                    timeout = timeout.min(end - now);
                }
            }
            let place = unanswered.vacant_key() as u64;
            assert!(place < 1 << PLACE_BITS, "the node bounds the requests that it keeps");
            *serial += 1;
            let id = RequestId(*serial << PLACE_BITS | place);
            unanswered.insert(Some(Begun { id, mailbox, tag, about, warrant, counted }));
            Some((id, request, timeout))
        })
    }

    /// Answers the requests that may not go on. The node must drop them before it does more work.
    pub fn withdraw(&mut self) -> BTreeSet<RequestId> {
        let (now, mut withdrawn) = (Instant::now(), BTreeSet::new());
        let has_lapsed = self.first_lapse.is_some_and(|lapse| lapse <= now);
        let has_departures = now - self.last_review >= DEPARTURES_EVERY
            && self.shared.has_departures.swap(false, Acquire);
        if !self.shared.needs_review.swap(false, Acquire) && !has_lapsed && !has_departures {
            return withdrawn;
        }
        self.last_review = now;
        let phase = *self.shared.phase.borrow();
        self.first_lapse = None;
        for (_, place) in &mut self.unanswered {
            let Some(Begun { id, mailbox, tag, warrant, .. }) = place else { continue };
            let lease = &mailbox.0.lease;
            if let Err(cause) = warrant.may_go_on(mailbox, phase, now) {
                let delivery = Delivery::new(*tag, Response::Unavailable(cause));
                self.to_wake.extend(mailbox.deliver(delivery));
                withdrawn.insert(*id);
                *place = None;
            } else {
                self.first_lapse = self.first_lapse.into_iter().chain(warrant.end(lease)).min();
            }
        }
        withdrawn
    }

    /// So many of the node's transactions wait for a key.
    pub fn set_parked(&mut self, parked: usize) {
        lock(&self.shared.windows).set_parked(parked);
    }

    /// The node must have it already, because requests are planned by it.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        *lock(&self.shared.topology) = Some(topology);
    }

    pub fn set_date(&mut self, unix_ms: Option<u64>) {
        *lock(&self.shared.date) = unix_ms.map(|it| (it, Instant::now()));
    }

    /// Delivers one turn's responses. A read's answer for which there is no room is dropped.
    pub fn respond(&mut self, responses: impl IntoIterator<Item = (RequestId, Response)>) {
        for (id, response) in responses {
            let begun = self.unanswered.remove((id.0 % (1 << PLACE_BITS)) as usize);
            let Some(Begun { mailbox, tag, about, counted, .. }) = begun else { continue };
            counted.end(&response);
            let mut delivery = Delivery { about, ..Delivery::new(tag, response) };
            if let bytes @ 1.. = delivery.bytes() {
                delivery.charge = answers::admit(&self.shared.answers, &mailbox.0.answers, bytes);
                if delivery.charge.is_none() {
                    delivery = self.shared.shed(tag, Shed::AnswersUncollected);
                }
            }
            self.to_wake.extend(mailbox.deliver(delivery));
        }
        self.to_wake.drain(..).for_each(Waker::wake);
    }
}

/// Where the responses for one stream, or one call, collect. Its owner must poll it after
/// submitting, and bounds it by bounding what it submits.
#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Slot>);

#[derive(Default)]
struct Slot {
    mail: Mutex<Mail>,
    /// What this mailbox's client has yet to collect.
    answers: Account,
    lease: Lease,
    has_left: AtomicBool,
}

/// The caller's own hold on its mailbox. To drop this is to leave.
pub(crate) struct OwnMailbox(Mailbox, Arc<Shared>);

impl Deref for OwnMailbox {
    type Target = Mailbox;

    fn deref(&self) -> &Mailbox {
        &self.0
    }
}

impl Drop for OwnMailbox {
    fn drop(&mut self) {
        let Self(Mailbox(slot), shared) = self;
        slot.has_left.store(true, Release);
        // Each request that is unanswered holds the mailbox too.
        if Arc::strong_count(slot) > 1 {
            shared.has_departures.store(true, Release);
        }
    }
}

#[derive(Default)]
struct Mail {
    deliveries: Vec<Delivery>,
    reader: Option<Waker>,
}

impl Mailbox {
    /// Moves whatever has arrived to the end of `taken`.
    pub fn poll_take(&self, context: &Context, taken: &mut VecDeque<Delivery>) -> Poll<()> {
        let mut mail = lock(&self.0.mail);
        if mail.deliveries.is_empty() {
            mail.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        // With its buffer, which a stream that lasts would otherwise keep at its largest.
        taken.extend(mem::take(&mut mail.deliveries));
        Poll::Ready(())
    }

    /// Returns the reader, if it is waiting.
    fn deliver(&self, delivery: Delivery) -> Option<Waker> {
        let mut mail = lock(&self.0.mail);
        mail.deliveries.push(delivery);
        mail.reader.take()
    }

    /// Unique among the mailboxes that exist.
    fn id(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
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
    use ledgerline_protocol::{Gathered, Readings, TxnKey};

    use super::queue::{QUEUED_REQUESTS, REQUESTS_PER_TURN};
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
        let timeout = Duration::from_secs(600);
        (0..count as u64).map(move |tag| Letter::new(tag, request.clone(), timeout))
    }

    #[tokio::test(start_paused = true)]
    async fn the_reads_of_a_caller_who_has_left_are_withdrawn_and_nothing_else() {
        let (handle, mut inbox) = channel(|| ());
        let (leaver, stayer) = (handle.mailbox(), handle.mailbox());
        handle.submit(&leaver, letters(1, work()));
        let read = inbox.drain().map(|(id, ..)| id).collect();
        let txn = TxnKey { id: TxnId::generate(), app: Default::default() };
        handle.submit(&leaver, letters(1, Request::Resolve(txn, None)));
        handle.submit(&stayer, letters(1, work()));
        assert_eq!(inbox.drain().count(), 2);
        handle.submit(&leaver, letters(1, work()));
        drop(leaver);
        sleep(DEPARTURES_EVERY).await;
        assert_eq!((inbox.withdraw(), inbox.drain().count()), (read, 0));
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
        assert_eq!(responses.iter().map(|it| it.tag).collect::<Vec<_>>(), [1, 0, 2, 1, 0]);

        handle.submit(&mailbox, letters(5, work()));
        assert_eq!(node.0.load(SeqCst), 2);
        assert!(inbox.drain().all(|(id, ..)| turn.iter().all(|(earlier, _)| *earlier != id)));
    }

    fn take(mailbox: &Mailbox) -> VecDeque<Delivery> {
        let mut taken = VecDeque::new();
        let _ = mailbox.poll_take(&Context::from_waker(Waker::noop()), &mut taken);
        taken
    }

    #[test]
    fn reads_that_nobody_takes_are_not_kept_without_bound() {
        let mut gathered = Gathered::new(Timestamp(1));
        let answers = vec![0; answers::STREAM_BYTES / 2].into();
        gathered.add(vec![0], Readings { answers, stale: false, has_entries: false });
        let ((handle, mut inbox), mailbox) = (channel(|| ()), Mailbox::default());
        for _ in 0..2 {
            handle.submit(&mailbox, letters(3, work()));
            let answer = |(id, _, _)| (id, Response::Gathered(gathered.clone()));
            let turn = Vec::from_iter(inbox.drain().map(answer));
            inbox.respond(turn);
            let kept = take(&mailbox).into_iter().map(|it| it.bytes() > 0);
            assert!(kept.eq([true, true, false]));
        }
    }

    #[test]
    fn a_full_queue_sheds_work_but_still_takes_questions_about_health() {
        let ((handle, mut inbox), mailbox) = (channel(|| ()), Mailbox::default());
        (0..QUEUED_REQUESTS).for_each(|_| handle.submit(&Mailbox::default(), letters(1, work())));
        handle.submit(&mailbox, letters(1, work()));
        handle.submit(&mailbox, letters(1, Request::Leaders));
        assert!(matches!(
            Vec::from(take(&mailbox))[..],
            [Delivery { response: Response::Unavailable(Unavailable::Overloaded), .. }]
        ));
        assert_eq!(handle.count_of(Shed::QueueFull), 1);
        let turns = std::iter::repeat_with(|| inbox.drain().count()).take_while(|&count| count > 0);
        assert_eq!(turns.sum::<usize>(), QUEUED_REQUESTS + 1);
    }

    #[tokio::test(start_paused = true)]
    async fn time_in_the_queue_counts_and_a_request_that_has_none_left_is_not_begun() {
        let ((handle, mut inbox), mailbox) = (channel(|| ()), Mailbox::default());
        let letter = |tag| Letter::new(tag, work(), Duration::from_secs(tag));
        handle.submit(&mailbox, [2, 5].map(letter));
        sleep(Duration::from_secs(3)).await;
        assert!(inbox.drain().map(|(.., left)| left).eq([Duration::from_secs(2)]));
        assert!(matches!(
            Vec::from(take(&mailbox))[..],
            [Delivery { tag: 2, response: Response::Unavailable(Unavailable::TimedOut), .. }]
        ));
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
