//! Why a request was not passed to the node.

use ledgerline_model::{Invalid, Rejection};
use ledgerline_protocol::{Response, Unavailable};

use crate::limits::costly::NoRoom;

#[derive(Clone, Debug)]
pub enum Denial {
    Rejected(Rejection),
    Unverified,
    Overloaded,
}

impl From<Rejection> for Denial {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl From<Invalid> for Denial {
    fn from(invalid: Invalid) -> Self {
        Self::Rejected(invalid.into())
    }
}

impl From<NoRoom> for Denial {
    fn from(_: NoRoom) -> Self {
        Self::Overloaded
    }
}

impl From<Denial> for Response {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Rejected(rejection) => Self::Rejected(rejection),
            Denial::Unverified => Self::Unavailable(Unavailable::Unverified),
            Denial::Overloaded => Self::Unavailable(Unavailable::Overloaded),
        }
    }
}
