//! A TCP connection to whichever of a name's addresses answers first (RFC 8305).

use std::{net::SocketAddr, time::Duration};

use futures_util::future::select_ok;
use http::Uri;
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::sleep;
use tower::{BoxError, ServiceExt};

/// How long the first address has before the others are tried as well.
const HEAD_START: Duration = Duration::from_millis(250);
/// An idle connection is probed this often, so that no firewall on the way to a node or its proxy forgets it.
const KEEPALIVE: Duration = Duration::from_secs(3);

pub async fn connect(url: Uri) -> Result<TokioIo<TcpStream>, BoxError> {
    let usual_port = if url.scheme_str() == Some("https") { 443 } else { 80 };
    let (host, port) = (url.host().unwrap_or_default(), url.port_u16().unwrap_or(usual_port));
    let addresses = Vec::from_iter(lookup_host(format!("{host}:{port}")).await?);
    let (&first, rest) = addresses.split_first().ok_or("the name has no address")?;
    if rest.is_empty() {
        return open(first).await;
    }
    let mut first = Box::pin(open(first));
    let slow = tokio::select! {
        result = &mut first => match result {
            Ok(connection) => return Ok(connection),
            Err(_) => None,
        },
        () = sleep(HEAD_START) => Some(first),
    };
    Ok(select_ok(slow.into_iter().chain(rest.iter().map(|&it| Box::pin(open(it))))).await?.0)
}

async fn open(address: SocketAddr) -> Result<TokioIo<TcpStream>, BoxError> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_keepalive(Some(KEEPALIVE));
    connector.set_keepalive_interval(Some(KEEPALIVE));
    Ok(connector.oneshot(format!("http://{address}").parse()?).await?)
}
