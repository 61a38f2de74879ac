//! A hold is never paid for. The generator watches it lapse, to learn when its seats came back.

use std::{rc::Rc, time::Duration};

use tokio::time::sleep;

use super::{Lane, book::Pick, logbook::OpenRequest, visitor::GIVE_UP};
use crate::{Target, Way};

const FIRST_LOOK: Duration = Duration::from_millis(200);

impl<T: Target> Lane<T> {
    /// If it gives up, the audit looks again.
    pub(super) async fn await_lapse(self: Rc<Self>, hold: Rc<OpenRequest>, pick: Option<Pick>) {
        let (sale, mut pause) = (hold.sale(), FIRST_LOOK);
        sleep(Way::HOLD).await;
        while pause < GIVE_UP / 2 {
            sleep(pause).await;
            // Boxed, to keep every sleeping hold small.
            if let Ok(Some(at)) = Box::pin(self.target.lapse(hold.ticket, &sale)).await {
                hold.note_lapse(at);
                return pick.into_iter().for_each(Pick::release);
            }
            pause *= 2;
        }
    }
}
