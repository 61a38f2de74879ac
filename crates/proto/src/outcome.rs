//! How requests end, and who leads.

use ledgerline_model::claim::Run;
use ledgerline_model::explain::At;
use ledgerline_model::timer::Failure;
use ledgerline_model::{Invalid, NodeId, Outcome, Reason, Rejection, Text, Timestamp};

use crate::pb::{self, outcome, rejection};
use crate::required;

impl From<Reason> for pb::Reason {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::ConditionFailed => Self::ConditionFailed,
            Reason::InsufficientFunds => Self::InsufficientFunds,
            Reason::OutOfBounds => Self::OutOfBounds,
            Reason::UnknownAccount => Self::UnknownAccount,
            Reason::WrongType => Self::WrongType,
            Reason::Conflict => Self::Conflict,
            Reason::Busy => Self::Busy,
            Reason::Unavailable => Self::Unavailable,
            Reason::Cancelled => Self::Cancelled,
            Reason::TooLarge => Self::TooLarge,
            Reason::DiskFull => Self::DiskFull,
            Reason::WrongCurrency => Self::WrongCurrency,
            Reason::NoneLeft => Self::NoneLeft,
        }
    }
}

impl From<Failure> for pb::Aborted {
    fn from(Failure { reason, op }: Failure) -> Self {
        Self { reason: pb::Reason::from(reason).into(), op: op.map(u32::from) }
    }
}

impl TryFrom<pb::Aborted> for Failure {
    type Error = Invalid;

    fn try_from(aborted: pb::Aborted) -> Result<Self, Invalid> {
        let reason = Reason::ALL.into_iter().find(|&it| aborted.reason() == it.into());
        Ok(Self {
            reason: required("reason", reason)?,
            op: aborted.op.and_then(|op| op.try_into().ok()),
        })
    }
}

impl From<Outcome> for pb::Outcome {
    fn from(outcome: Outcome) -> Self {
        let kind = match outcome {
            Outcome::Committed(timestamp) => outcome::Kind::Committed(timestamp.0),
            Outcome::Aborted { reason, op } => {
                outcome::Kind::Aborted(Failure { reason, op }.into())
            }
        };
        Self { kind: Some(kind), ..Self::default() }
    }
}

impl From<At> for pb::At {
    fn from(At { store, shard, partition, key }: At) -> Self {
        Self { store, shard, partition, key }
    }
}

impl From<pb::At> for At {
    fn from(pb::At { store, shard, partition, key }: pb::At) -> Self {
        Self { store, shard, partition, key }
    }
}

impl pb::Outcome {
    pub fn unknown(detail: impl ToString) -> Self {
        Self { kind: Some(outcome::Kind::Unknown(detail.to_string().into())), ..Self::default() }
    }

    pub fn claimed(at: Timestamp, run: &Run) -> Self {
        Self { claimed: run.keys().collect(), ..Outcome::Committed(at).into() }
    }

    pub fn placed(outcome: Outcome, at: Option<At>) -> Self {
        Self { at: at.map(|it| Box::new(it.into())), ..outcome.into() }
    }

    /// `None` if the outcome is unknown.
    pub fn decided(self) -> Result<Option<Outcome>, Invalid> {
        Ok(match required("outcome", self.kind)? {
            outcome::Kind::Committed(timestamp) => Some(Outcome::Committed(Timestamp(timestamp))),
            outcome::Kind::Aborted(aborted) => {
                let Failure { reason, op } = aborted.try_into()?;
                Some(Outcome::Aborted { reason, op })
            }
            outcome::Kind::Unknown(_) => None,
        })
    }
}

impl From<Rejection> for pb::Rejection {
    fn from(rejection: Rejection) -> Self {
        let (field, message) = (Text::from(rejection.field()), rejection.to_string());
        let kind = match rejection {
            Rejection::Invalid(Invalid { too_large: false, .. }) => rejection::Kind::Invalid,
            Rejection::Invalid(_) => rejection::Kind::TooLarge,
            Rejection::IdReused => rejection::Kind::IdReused,
            Rejection::IdExpired => rejection::Kind::IdExpired,
            Rejection::SnapshotExpired | Rejection::CursorExpired => {
                rejection::Kind::SnapshotExpired
            }
            Rejection::Unauthenticated => rejection::Kind::Unauthenticated,
            Rejection::Forbidden(_) => rejection::Kind::Forbidden,
        };
        let problem = message[field.len() + ": ".len()..].into();
        Self { kind: kind.into(), field, problem }
    }
}

impl From<pb::Rejection> for Rejection {
    fn from(rejection: pb::Rejection) -> Self {
        match rejection.kind() {
            rejection::Kind::IdReused => Self::IdReused,
            rejection::Kind::IdExpired => Self::IdExpired,
            rejection::Kind::SnapshotExpired => Self::SnapshotExpired,
            rejection::Kind::Unauthenticated => Self::Unauthenticated,
            rejection::Kind::Forbidden => {
                Self::Forbidden(Invalid::new(rejection.field, rejection.problem))
            }
            kind => Self::Invalid(Invalid {
                field: rejection.field.into(),
                problem: rejection.problem.into(),
                too_large: kind == rejection::Kind::TooLarge,
            }),
        }
    }
}

impl From<Vec<Option<NodeId>>> for pb::Leaders {
    fn from(leaders: Vec<Option<NodeId>>) -> Self {
        let nodes = leaders.iter().map(|node| node.map_or(-1, |node| node.0.into())).collect();
        Self { nodes, ..Self::default() }
    }
}

impl From<pb::Leaders> for Vec<Option<NodeId>> {
    fn from(leaders: pb::Leaders) -> Self {
        leaders.nodes.into_iter().map(|node| node.try_into().ok().map(NodeId)).collect()
    }
}
