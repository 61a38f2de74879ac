//! Lets new calls gather for a moment when they are spread over many groups, as ids that an application makes are.
//!
//! A message costs both ends several times as much as a call in it, and such calls would go nearly one to a message.
//! Ids that the client steers go to one group at a time, and so never wait here. Nor do those of a client with few calls out.

use std::task::Context;
use std::{pin::Pin, time::Duration};

use ledgerline_model::GroupId;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::routes::Route;

/// Calls that came together for more groups than this are followed by a pause, of so much for each further one.
const FEW_GROUPS: usize = 3;
const PAUSE_PER_GROUP: Duration = Duration::from_micros(400);
const LONGEST_PAUSE: Duration = Duration::from_millis(3);
/// With fewer calls out, answers may come so soon that a pause would be much of the wait. Guessed.
const BUSY_CALLS: usize = 96;

#[derive(Default)]
pub struct Gathering {
    /// Of the calls since the last [`end_round`](Self::end_round).
    groups: Vec<GroupId>,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Gathering {
    /// If so, `context` is woken when it is over.
    pub fn is_paused(&mut self, context: &mut Context) -> bool {
        self.pause.take_if(|pause| pause.as_mut().poll(context).is_ready());
        self.pause.is_some()
    }

    pub fn note(&mut self, route: Route) {
        if let Route::Leader(group) = route
            && !self.groups.contains(&group)
        {
            self.groups.push(group);
        }
    }

    /// Every call that had come has been taken.
    pub fn end_round(&mut self, outstanding: usize, now: Instant, context: &mut Context) {
        let further = self.groups.drain(..).skip(FEW_GROUPS).count() as u32;
        if further > 0 && outstanding >= BUSY_CALLS {
            let end = now + LONGEST_PAUSE.min(PAUSE_PER_GROUP * further);
            self.pause = Some(Box::pin(sleep_until(end)));
            self.is_paused(context);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::{Poll, Waker};

    use super::*;

    fn after(groups: u16, outstanding: usize, now: Instant) -> Gathering {
        let mut gathering = Gathering::default();
        (0..100).for_each(|call| gathering.note(Route::Leader(GroupId(1 + call % groups))));
        gathering.end_round(outstanding, now, &mut Context::from_waker(Waker::noop()));
        gathering
    }

    #[tokio::test]
    async fn only_a_busy_client_whose_calls_are_spread_pauses_and_never_for_long() {
        let later = Instant::now() + Duration::from_secs(3_600);
        let pauses = [(3, 999), (11, 20), (4, 999), (50, 999)]
            .map(|(groups, out)| after(groups, out, later).pause.map(|it| it.deadline() - later));
        assert_eq!(pauses, [None, None, Some(PAUSE_PER_GROUP), Some(LONGEST_PAUSE)]);

        let mut gathering = after(50, 999, Instant::now());
        poll_fn(|it| if gathering.is_paused(it) { Poll::Pending } else { Poll::Ready(()) }).await;
    }
}
