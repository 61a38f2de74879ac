//! Opening connections.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use ledgerline_model::{Invalid, Rejection};
use ledgerline_proto::{FRAME_BYTES, WINDOW_BYTES};
use tokio::time::{sleep, timeout};
use tonic::transport::{Channel, Endpoint};

use crate::Error;

/// How long one node has before the next is asked as well.
const PATIENCE: Duration = Duration::from_millis(750);

/// Every connection is made here. `address` is `host:port` or a URL.
pub async fn connect(address: &str) -> Result<Channel, Error> {
    let scheme = if address.contains("://") { "" } else { "http://" };
    let endpoint = Endpoint::from_shared(format!("{scheme}{address}")).map_err(|_| {
        Rejection::from(Invalid::new("address", format!("`{address}` is not `host:port`")))
    })?;
    let endpoint = endpoint
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES);
    endpoint.connect().await.map_err(|error| {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |e| e.source());
        Error::Unavailable(format!("cannot reach {address}: {}", causes.last().unwrap_or(&error)))
    })
}

/// Starts the tries one after another, each when the last has failed or is slow.
pub async fn first_answer<T>(
    tries: Vec<impl Future<Output = Result<T, Error>>>,
    limit: Duration,
) -> Result<T, Error> {
    let race = async {
        let (mut waiting, mut started) = (tries.into_iter(), FuturesUnordered::new());
        let mut failure = Error::unavailable("there is no node to ask");
        loop {
            started.extend(waiting.next());
            tokio::select! {
                result = started.next() => match result {
                    Some(Err(error @ Error::Unavailable(_))) => failure = error,
                    Some(answer) => return answer,
                    None => return Err(failure),
                },
                () = sleep(PATIENCE) => {}
            }
        }
    };
    timeout(limit, race).await.unwrap_or_else(|_| Err(crate::failure(None)))
}
