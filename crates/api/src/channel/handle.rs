//! The API's end of the channel.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::{collections::VecDeque, future::poll_fn, task::Waker, time::Duration};

use ledgerline_model::Topology;
use ledgerline_protocol::{Request, Response, Unavailable};
use tokio::time::{Instant, sleep};

use super::warrant::Phase;
use super::{Delivery, GRACE, Letter, Mailbox, Multiplexed, OwnMailbox, Shared, Shed, lock};
use crate::{auth::lease::Lease, limits::answers::Account};

/// The node's timers give it several turns a second. Its peers replace a leader that has taken none
/// for about this long, so from here on it is of no use to them.
const STUCK_AFTER: Duration = Duration::from_secs(1);
/// Over all streams. A call counts until its reply is in a frame, and takes some 200 bytes by then.
const UNANSWERED_CALLS: usize = 512 << 10;

#[derive(Clone)]
pub struct NodeHandle {
    pub(super) shared: Arc<Shared>,
    /// Of the token that its requests are made for.
    lease: Lease,
    /// That which they came on, if it can carry many at once.
    connection: Option<Arc<Multiplexed>>,
}

impl NodeHandle {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, lease: Lease::default(), connection: None }
    }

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
        OwnMailbox::new(self.lease.clone(), self.shared.clone())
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

    pub(crate) fn shared(&self) -> &Shared {
        &self.shared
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
        if let Request::Commit(plan) = &request
            && self.shared.held_off.contains(plan.key.id.to_bytes(), self.shared.now())
        {
            return self.turn_away(0, Shed::HeldOff);
        }
        let letter = Letter::new(0, request, timeout);
        let Some(connection) = &self.connection else { return self.post(letter).await };
        let Some((call, counted)) = connection.admit(&self.shared, &letter.request) else {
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

    /// No client with a right clock reads a later date than this.
    pub(crate) fn latest_date_ms(&self) -> Option<u64> {
        /// The other coordinators' readings are behind by their time on the way.
        const SLACK_MS: u64 = 100;
        let (unix_ms, then) = (*lock(&self.shared.latest_date))?;
        Some(unix_ms + then.elapsed().as_millis() as u64 + SLACK_MS)
    }

    pub(crate) fn later_topology(&self) -> Option<Arc<Topology>> {
        lock(&self.shared.topology).clone()
    }

    pub(crate) fn answers(&self) -> &Account {
        &self.shared.answers
    }
}
