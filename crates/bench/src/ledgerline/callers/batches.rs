//! Gathers the checkouts for one coordinator into `POST /v1/batch`.

use std::sync::Arc;

use ledgerline_client::HttpConnection;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::{Mutex, mpsc, oneshot};

use super::CALL_TIMEOUT;

/// So many batches are unanswered at once.
const LANES: usize = 4;
const FIRST_WINDOW: usize = 128;
const LARGEST_BATCH: usize = 2_048;

/// A transaction's JSON, and where its result's goes.
type Waiting = (String, oneshot::Sender<Box<RawValue>>);

pub struct Batches(mpsc::UnboundedSender<Waiting>);

#[derive(Deserialize)]
struct Answer {
    results: Vec<Box<RawValue>>,
    window: usize,
}

impl Batches {
    pub fn over(connection: HttpConnection) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let shared = Arc::new((connection, Mutex::new(receiver)));
        for shared in std::iter::repeat_n(shared, LANES) {
            tokio::spawn(async move { run_lane(&shared.0, &shared.1).await });
        }
        Self(sender)
    }

    /// `None` if its batch had no answer.
    pub async fn commit(&self, transaction: String) -> Option<Box<RawValue>> {
        let (sender, result) = oneshot::channel();
        self.0.send((transaction, sender)).ok()?;
        result.await.ok()
    }
}

async fn run_lane(connection: &HttpConnection, queue: &Mutex<mpsc::UnboundedReceiver<Waiting>>) {
    let (mut batch, mut window) = (Vec::new(), FIRST_WINDOW);
    while queue.lock().await.recv_many(&mut batch, window).await > 0 {
        let wanted = batch.drain(..).filter(|(_, buyer)| !buyer.is_closed());
        let (texts, buyers): (Vec<_>, Vec<_>) = wanted.unzip();
        let post =
            connection.post("/v1/batch", format!(r#"{{"transactions":[{}]}}"#, texts.join(",")));
        if let Ok(Ok((_, answer))) = tokio::time::timeout(CALL_TIMEOUT, post).await
            && let Ok(answer) = serde_json::from_slice::<Answer>(&answer)
        {
            window = answer.window.min(LARGEST_BATCH);
            buyers.into_iter().zip(answer.results).for_each(|(buyer, it)| _ = buyer.send(it));
        }
    }
}
