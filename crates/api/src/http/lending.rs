//! What `ledgerline backup` and `ledgerline archive` ask of nodes. These calls are no part of the public API.

use std::{convert::Infallible, time::Duration};

use axum::Json;
use bytes::Bytes;
use futures_util::{future::join_all, stream};
use ledgerline_model::{GroupId, Invalid, Timestamp, limits};
use ledgerline_protocol::lending::{Addressed, Borrow, Follow, Followed, Hold};
use ledgerline_protocol::{Admin, DateQuestion, ReadPlan, Request, Response, Unavailable, codec};
use serde::de::DeserializeOwned;

use super::decode::{self, Body, Segment};
use crate::Api;
use crate::problem::Problem;

/// A group that has not heard a reader by then is asked again later, and holds up no other.
const FOLLOW_TIMEOUT: Duration = Duration::from_millis(250);
/// For a hold that the answer depends on.
const LOGGING_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection is closed unless it collects a whole part now and then, however many answers share its link.
const PART_BYTES: usize = 64 << 10;

pub async fn hold(api: Api, body: Body) -> Result<Json<Followed>, Problem> {
    let (holds, topology) = (api.addressed::<Vec<(GroupId, Hold)>>(body)?, api.topology());
    let hold_of = |group| holds.iter().find(|it| it.0 == group).copied();
    let holds = Vec::from_iter(topology.decision_groups().iter().filter_map(|it| hold_of(it.id)));
    let through = api.fresh_timestamp(limits::TIMEOUT_DEFAULT).await?;
    let question = Request::Date(DateQuestion::DatesOf(vec![through]));
    let mut second = None;
    if holds.is_empty()
        && let Response::Dates(dates) = api.node.call(question, FOLLOW_TIMEOUT).await
    {
        second = dates.first().copied().flatten();
    }
    api.follow(holds, through).await?;
    Ok(Json(Followed { through, layout: api.topology().version(), second }))
}

pub async fn borrow(api: Api, group: Segment, body: Body) -> Result<axum::body::Body, Problem> {
    match api.ask_me(Admin::Borrow(api.my_group(group)?, api.addressed::<Borrow>(body)?)).await {
        Response::Lent(lent) => {
            let whole =
                Bytes::from(api.costly.encode(usize::MAX, move || codec::encode(&lent)).await);
            let starts = (0..whole.len()).step_by(PART_BYTES);
            let part =
                move |at| Ok::<_, Infallible>(whole.slice(at..whole.len().min(at + PART_BYTES)));
            Ok(axum::body::Body::from_stream(stream::iter(starts.map(part))))
        }
        other => Err(other.into()),
    }
}

impl Api {
    /// It is above every commit that has been acknowledged.
    pub(crate) async fn fresh_timestamp(&self, timeout: Duration) -> Result<Timestamp, Response> {
        let nothing = Request::Read(ReadPlan::default());
        self.answer_read(Ok((nothing, <_>::default())), timeout, |response| response.snapshot).await
    }

    /// Fails unless each hold is logged. An archiver repeats its [`Hold::Log`] all the time, and needs no such promise.
    pub(crate) async fn follow(
        &self,
        holds: Vec<(GroupId, Hold)>,
        through: Timestamp,
    ) -> Result<(), Response> {
        let calls = holds.into_iter().map(|(group, hold)| async move {
            let is_repeated = matches!(hold.plain(), Hold::Log { .. });
            let timeout = if is_repeated { FOLLOW_TIMEOUT } else { LOGGING_TIMEOUT };
            let request = Request::Follow(Follow { group, through, hold });
            matches!(self.node.call(request, timeout).await, Response::Done) || is_repeated
        });
        let is_done = join_all(calls).await.into_iter().all(|it| it);
        is_done.then_some(()).ok_or(Response::Unavailable(Unavailable::TimedOut))
    }

    fn addressed<T: DeserializeOwned>(&self, body: Body) -> Result<T, Invalid> {
        let Addressed { cluster, request } = decode::object(&body.0)?;
        let is_own = cluster == self.topology().file().id;
        is_own.then_some(request).ok_or_else(|| Invalid::new("cluster", "is not this node's"))
    }
}
