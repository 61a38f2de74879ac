//! Whether a request may begin, and may go on. Its token can be revoked while it waits, its caller
//! can go away, and the node can be told to leave.

use ledgerline_protocol::{Admin, Request, Response, Unavailable};
use tokio::time::Instant;

use super::Mailbox;
use crate::auth::lease::Lease;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    #[default]
    Serving,
    /// It begins no more work, since it might not be there to answer.
    Leaving,
    /// It can wait no longer for the work that it has begun.
    GivingUp,
}

/// What a kind of request depends on.
#[derive(Clone, Copy)]
pub struct Warrant {
    needs_verified_token: bool,
    /// As against what the node asks of itself, and needs in order to leave.
    is_work: bool,
    /// It is only for its answer, and may be costly.
    needs_caller: bool,
}

impl Warrant {
    pub fn of(request: &Request) -> Self {
        let (needs_verified_token, is_work) = match request {
            Request::Commit(_) | Request::Read(_) | Request::Register { .. } => (true, true),
            Request::Reshape(_)
            | Request::MissingStore(_)
            | Request::Pin(_)
            | Request::PinBegun(..)
            | Request::Stamped(_)
            | Request::Aged(..) => (true, true),
            Request::Date(_)
            | Request::Lookup(_)
            | Request::Resolve(..)
            | Request::Resolves(_)
            | Request::ResolveAsAdmin(..) => (false, true),
            Request::Leaders
            | Request::Admin(_, Admin::Status | Admin::Locks { .. } | Admin::Notes(_)) => {
                (false, false)
            }
            Request::Registry | Request::Admin(..) | Request::Follow(_) => (true, false),
        };
        Self { needs_verified_token, is_work, needs_caller: matches!(request, Request::Read(_)) }
    }

    /// When it lapses, unless the lease is renewed first.
    pub fn end(self, lease: &Lease) -> Option<Instant> {
        lease.end().filter(|_| self.needs_verified_token)
    }

    pub fn may_begin(self, mailbox: &Mailbox, phase: Phase, now: Instant) -> Result<(), Response> {
        let lease = mailbox.lease();
        if self.needs_caller && mailbox.has_left() {
            return Err(Response::Unavailable(Unavailable::TimedOut));
        }
        if self.needs_verified_token { lease.is_verified(now) } else { lease.is_unrevoked() }?;
        if self.is_work && phase >= Phase::Leaving {
            return Err(Response::Unavailable(Unavailable::Stalled));
        }
        Ok(())
    }

    /// The refusal is never a rejection, because the request may have had its effect already.
    pub fn may_go_on(
        self,
        mailbox: &Mailbox,
        phase: Phase,
        now: Instant,
    ) -> Result<(), Unavailable> {
        match self.may_begin(mailbox, Phase::Serving, now) {
            Err(Response::Unavailable(cause)) => Err(cause),
            Err(_) => Err(Unavailable::TimedOut),
            Ok(()) if self.is_work && phase == Phase::GivingUp => Err(Unavailable::TimedOut),
            Ok(()) => Ok(()),
        }
    }
}
