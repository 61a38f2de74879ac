//! Reaching a bucket by the usual `AWS_` variables, over a link of any speed.

use std::{env, fs, time::Duration};

use anyhow::{Context, Result, ensure};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{Certificate, ClientOptions, RetryConfig};

/// A read that has brought nothing for so long is tried again.
const SILENCE: Duration = Duration::from_secs(15);
/// After this a failure is reported. An archiver then tries again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(40);
/// Nothing shows how a write gets on, so it has time for this speed.
const LEAST_BYTES_PER_S: usize = 16 << 10;

pub fn for_reads(bucket: &str) -> Result<AmazonS3> {
    connect(bucket, ClientOptions::new().with_read_timeout(SILENCE))
}

/// Its requests have no limit, since the library would count the sending as silence. See [`time_to_write`].
pub fn for_writes(bucket: &str) -> Result<AmazonS3> {
    connect(bucket, ClientOptions::new())
}

pub fn time_to_write(bytes: usize) -> Duration {
    2 * SILENCE + Duration::from_secs((bytes / LEAST_BYTES_PER_S) as u64)
}

fn connect(bucket: &str, options: ClientOptions) -> Result<AmazonS3> {
    #[allow(deprecated, reason = "the nodes use the same, so one library of ciphers will do")]
    drop(rustls::crypto::ring::default_provider().install_default());
    let variables =
        env::vars_os().filter_map(|it| it.0.into_string().ok().zip(it.1.into_string().ok()));
    let variables = Vec::from_iter(variables.filter(|(name, _)| name.starts_with("AWS_")));
    let is_plain =
        variables.iter().any(|it| it.0.starts_with("AWS_ENDPOINT") && it.1.starts_with("http://"));
    let mut options = options.with_timeout_disabled().with_allow_http(is_plain);
    if let Some(path) = env::var_os("AWS_CA_BUNDLE").filter(|it| !it.is_empty()) {
        let name = || format!("AWS_CA_BUNDLE: {}", path.display());
        let authorities = Certificate::from_pem_bundle(&fs::read(&path).with_context(name)?)
            .with_context(name)?;
        ensure!(!authorities.is_empty(), "{} has no certificate in PEM", name());
        options = authorities.into_iter().fold(options, ClientOptions::with_root_certificate);
    }
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    for (name, value) in variables {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
    Ok(builder.with_bucket_name(bucket).with_retry(retry).build()?)
}
