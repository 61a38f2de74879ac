use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Wake, Waker};

use ledgerline_model::{Timestamp, TxnId};
use ledgerline_protocol::{Gathered, Readings, Request, TxnKey};
use tokio::time::sleep;

use super::inbox::DEPARTURES_EVERY;
use super::queue::{QUEUED_REQUESTS, REQUESTS_PER_TURN};
use super::*;
use crate::limits::answers;

#[derive(Default)]
struct Wakes(AtomicUsize);

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, SeqCst);
    }
}

fn work() -> Request {
    Request::Read(ledgerline_protocol::ReadPlan::default())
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
