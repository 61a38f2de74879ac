//! Tells the operator when a certificate in the node's chain nears its end, and when it has reached it.

use std::time::Duration;

use ledgerline_security::{Lifetime, Phase};
use rustls::pki_types::UnixTime;
use tracing::{error, warn};

/// The date can jump, so it is looked at again and again.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const DAY_S: u64 = 24 * 3600;

/// Logs each change at once, and again every day.
pub async fn watch(lifetime: Lifetime) {
    let mut told = None;
    loop {
        let now = UnixTime::now();
        let news @ (phase, _) = (lifetime.phase(now), now.as_secs() / DAY_S);
        if told.replace(news) != Some(news) {
            match phase {
                Phase::Valid => {}
                Phase::DueForRenewal => warn!("a certificate expires soon: {lifetime}"),
                Phase::Expired => {
                    error!("new connections fail, since a certificate has expired: {lifetime}");
                }
                Phase::NotYetValid => error!("the clock has gone too far back: {lifetime}"),
            }
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
}
