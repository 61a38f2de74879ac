//! The console: one page, built into the binary, and the overview that it polls.
//!
//! However many consoles ask, a coordinator surveys the cluster at most once in [`FRESH_FOR`]. While none is open it
//! does so less often, for its history. Rates and quantiles are the difference between two surveys.

mod history;
mod overview;

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::{extract::State, response::IntoResponse, routing::get};
use bytes::Bytes;
use ledgerline_model::overview::{ClusterStatus, ShardLock};
use ledgerline_model::status::LockState;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use self::history::{History, Sample};
use self::overview::{GroupRow, Overview};
use crate::{Api, route::Route};

/// A little under the page's period, so that a lone console gets news each time.
const FRESH_FOR: Duration = Duration::from_millis(900);
/// An average over longer than this would not be "now".
const COMPARABLE_FOR: Duration = Duration::from_secs(30);
/// While no console is open, a coordinator's surveys are this far apart for each node, within these bounds.
const REST_FOR_EACH_NODE: Duration = Duration::from_millis(100);
const LEAST_REST: Duration = Duration::from_secs(1);
const MOST_REST: Duration = Duration::from_secs(20);
const SHARDS_ASKED: usize = 3;
const LOCKS_ASKED: u32 = 300;
const LOCKS_SHOWN: usize = 20;

/// The page shows keys, which anyone may have written. None of them may become code.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub fn page() -> [Route; 4] {
    let file = |media_type, content: &'static str| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        get(async move || (headers, content))
    };
    [
        Route::open(
            "/",
            file("text/html; charset=utf-8", include_str!("../../../console/index.html")),
        ),
        Route::open(
            "/console.js",
            file("text/javascript", include_str!("../../../console/console.js")),
        ),
        Route::open("/console.css", file("text/css", include_str!("../../../console/console.css"))),
        Route::open(
            "/console.svg",
            file("image/svg+xml", include_str!("../../../console/console.svg")),
        ),
    ]
}

/// Whoever holds the lock is taking the next survey, and the others wait for it.
#[derive(Default)]
pub struct Console(Mutex<Surveys>);

#[derive(Default)]
struct Surveys {
    last: Option<Survey>,
    history: History,
}

struct Survey {
    number: u64,
    began: Instant,
    status: ClusterStatus,
    overview: Bytes,
}

/// Its shape belongs to the page, and is no part of the API.
pub async fn overview(State(api): State<Api>) -> impl IntoResponse {
    json(api.console.0.lock().await.within(FRESH_FOR, &api).await.overview.clone())
}

/// Likewise.
pub async fn history(State(api): State<Api>) -> impl IntoResponse {
    json(api.console.0.lock().await.history.to_json())
}

fn json(body: Bytes) -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], body)
}

/// So that a console which is opened after an incident still shows it.
pub async fn keep_history(api: Api) {
    loop {
        let nodes = api.topology().nodes().len() as u32;
        let rest = (REST_FOR_EACH_NODE * nodes).clamp(LEAST_REST, MOST_REST);
        // The coordinators must not all ask at once.
        sleep(rest.mul_f64(0.8 + 0.4 * fastrand::f64())).await;
        api.console.0.lock().await.within(FRESH_FOR, &api).await;
    }
}

impl Surveys {
    async fn within(&mut self, age: Duration, api: &Api) -> &Survey {
        if self.last.as_ref().is_none_or(|it| it.began.elapsed() >= age) {
            let (survey, sample) = Survey::take(api, self.last.as_ref()).await;
            self.history.add(survey.began, &sample);
            self.last = Some(survey);
        }
        self.last.as_ref().expect("there is one now")
    }
}

impl Survey {
    async fn take(api: &Api, earlier: Option<&Survey>) -> (Self, Sample) {
        let (number, began) = (earlier.map_or(1, |it| it.number + 1), Instant::now());
        let status = api.cluster_status().await;
        let earlier = earlier.filter(|it| began - it.began < COMPARABLE_FOR);
        let mut overview = Overview {
            survey: number,
            seconds: earlier.map(|it| (began - it.began).as_secs_f64()),
            ..Overview::new(&api.topology(), &status, earlier.map(|it| &it.status))
        };
        overview.locks = contended_locks(api, &overview.groups).await;
        overview.sample = Sample::of(&overview);
        let text = serde_json::to_vec(&overview).expect("it is JSON").into();
        (Self { number, began, status, overview: text }, overview.sample)
    }
}

/// Those in doubt, those that wait, and those that are waited for. Any other is gone before it is
/// drawn. Only the worst shards are asked, so the cost does not grow with the cluster.
async fn contended_locks(api: &Api, rows: &[GroupRow]) -> Vec<ShardLock> {
    let trouble = |row: &GroupRow| (row.status.in_doubt, row.waiters);
    let topology = api.topology();
    let mut shards: Vec<_> = topology.groups().iter().zip(rows).collect();
    shards.retain(|(_, row)| trouble(row) > (0, 0));
    shards.sort_by_key(|(_, row)| Reverse(trouble(row)));
    let worst = shards.into_iter().take(SHARDS_ASKED).map(|(shard, row)| (shard, row.leader));
    let all = api.locks_of(worst.collect(), LOCKS_ASKED).await.locks;

    let waiters = all.iter().filter(|lock| lock.holder.state == LockState::Waiting);
    let wanted: BTreeSet<_> = waiters.flat_map(|lock| &lock.holder.keys).collect();
    let matters = |ShardLock { holder, .. }: &&ShardLock| {
        holder.state == LockState::InDoubt || holder.keys.iter().any(|key| wanted.contains(key))
    };
    all.iter().filter(matters).take(LOCKS_SHOWN).cloned().collect()
}
