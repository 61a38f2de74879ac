//! A call, from when it is made until its caller hears how it ended.

use std::time::Duration;

use ledgerline_proto::Encoded;
use ledgerline_proto::pb::{self, outcome::Kind::Aborted, reply::Response};
use tokio::{sync::oneshot, time::Instant};

use crate::backlog::{Kind, Times};
use crate::routes::Route;

/// The coordinator is told to finish up to this much early, so that its answer arrives in time.
pub const MARGIN: Duration = Duration::from_millis(100);
/// A call is not sent with less time left than this, or than a quarter of its timeout. Under
/// overload that would be work wasted.
const LEAST_LEFT: Duration = Duration::from_millis(750);
/// A call is late in this last part of its timeout. Its answer may be slow, and a caller often has less time than it says.
const LATE_PART: u32 = 5;

pub const OVERLOADED: Response = Response::Unavailable(pb::Unavailable::Overloaded as i32);

pub struct Call {
    pub request: Encoded,
    pub route: Route,
    pub made: Instant,
    pub deadline: Instant,
    pub caller: oneshot::Sender<Ending>,
    /// What has come of it so far.
    pub ending: Ending,
}

#[derive(Default)]
pub struct Ending {
    pub response: Option<Response>,
    /// How many times the call was sent.
    pub sends: u32,
}

impl Call {
    pub fn kind(&self) -> Kind {
        if let Encoded::Read(_) = self.request { Kind::Read } else { Kind::Other }
    }

    pub fn is_question(&self) -> bool {
        !matches!(self.request, Encoded::Commit(_) | Encoded::Read(_))
    }

    /// It is a commit or a read, and the cluster has carried it out.
    pub fn was_served(&self) -> bool {
        match &self.ending.response {
            Some(Response::Outcome(pb::Outcome { kind: Some(Aborted(it)), .. }))
                if it.reason() == pb::Reason::Unavailable =>
            {
                false
            }
            Some(Response::Outcome(_) | Response::Read(_)) => !self.is_question(),
            _ => false,
        }
    }

    pub fn last_start(&self) -> Instant {
        let least_left = if self.is_question() { MARGIN } else { LEAST_LEFT };
        self.deadline - least_left.min((self.deadline - self.made) / 4)
    }

    pub fn times(&self) -> Times {
        let (late, expired) =
            (self.deadline - (self.deadline - self.made) / LATE_PART, self.last_start());
        Times { made: self.made, late: late.min(expired), expired }
    }
}
