//! Reaching a bucket by the usual `AWS_` variables, over a link of any speed.

use std::{collections::BTreeMap, env, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use ledgerline_security::authorities::without_marks;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::{Certificate, ClientOptions, GetOptions, GetRange, RetryConfig};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};

use super::narrator::note_download;

type Variables = BTreeMap<String, String>;

const PROFILE_VARIABLES: [&str; 4] =
    ["AWS_PROFILE", "AWS_DEFAULT_PROFILE", "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"];
/// Without any of these, the library asks the machine for its role's keys.
const KEY_VARIABLES: [&str; 5] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_SKIP_SIGNATURE",
];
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

/// Goes on from where a connection broke. The library does so only within [`RETRY_TIMEOUT`] of the request's start.
pub async fn download(store: &dyn ObjectStore, path: &Path) -> object_store::Result<Bytes> {
    let first = store.get(path).await?;
    let (size, tag) = (first.meta.size as usize, first.meta.e_tag.clone());
    let (mut content, mut chunks, mut resumed_at) = (Vec::new(), first.into_stream(), 0);
    loop {
        match chunks.try_next().await {
            Ok(Some(chunk)) => {
                content.extend_from_slice(&chunk);
                note_download(content.len());
            }
            Err(error) if content.len() == resumed_at => return Err(error),
            Err(_) if content.len() < size => {
                resumed_at = content.len();
                let range = Some(GetRange::Offset(resumed_at as u64));
                let rest = GetOptions { range, if_match: tag.clone(), ..GetOptions::default() };
                chunks = store.get_opts(path, rest).await?.into_stream();
            }
            Ok(None) | Err(_) => return Ok(content.into()),
        }
    }
}

fn is(variables: &Variables, name: &str, value: &str) -> bool {
    variables.get(name).is_some_and(|it| it.eq_ignore_ascii_case(value))
}

/// The library knows nothing of these, and would use other keys, another region or another endpoint than was meant.
fn refuse_what_would_be_ignored(variables: &Variables) -> Result<()> {
    let has = |name: &str| variables.get(name).is_some_and(|it| !it.is_empty());
    let is_complete = has("AWS_ACCESS_KEY_ID") && (has("AWS_REGION") || has("AWS_DEFAULT_REGION"));
    for name in PROFILE_VARIABLES {
        ensure!(
            is_complete || !has(name),
            "{name} is set, but profiles are not read. Set AWS_REGION, and the keys that \
             `aws configure export-credentials --format env` prints"
        );
    }
    let has_endpoint = has("AWS_ENDPOINT_URL") || has("AWS_ENDPOINT_URL_S3") || has("AWS_ENDPOINT");
    ensure!(
        has_endpoint || !is(variables, "AWS_USE_FIPS_ENDPOINT", "true"),
        "AWS_USE_FIPS_ENDPOINT is not read. Name that endpoint in AWS_ENDPOINT_URL"
    );
    ensure!(
        KEY_VARIABLES.into_iter().any(has) || !is(variables, "AWS_EC2_METADATA_DISABLED", "true"),
        "AWS_EC2_METADATA_DISABLED is set, and there are no other keys. Set AWS_ACCESS_KEY_ID and \
         AWS_SECRET_ACCESS_KEY"
    );
    Ok(())
}

fn connect(bucket: &str, options: ClientOptions) -> Result<AmazonS3> {
    #[allow(deprecated, reason = "the nodes use the same, so one library of ciphers will do")]
    drop(rustls::crypto::ring::default_provider().install_default());
    let variables =
        env::vars_os().filter_map(|it| it.0.into_string().ok().zip(it.1.into_string().ok()));
    let variables = Variables::from_iter(variables.filter(|(name, _)| name.starts_with("AWS_")));
    refuse_what_would_be_ignored(&variables)?;
    let is_plain =
        variables.iter().any(|it| it.0.starts_with("AWS_ENDPOINT") && it.1.starts_with("http://"));
    let mut options = options.with_timeout_disabled().with_allow_http(is_plain);
    if let Some(path) = env::var_os("AWS_CA_BUNDLE").filter(|it| !it.is_empty()) {
        let name = || format!("AWS_CA_BUNDLE: {}", path.display());
        let pem = without_marks(&ledgerline_text_file::read(&path).with_context(name)?);
        let authorities = Certificate::from_pem_bundle(pem.as_bytes()).with_context(name)?;
        ensure!(!authorities.is_empty(), "{} has no certificate in PEM", name());
        options = authorities.into_iter().fold(options, ClientOptions::with_root_certificate);
    }
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    // AWS's tools send one too, and a bucket with Object Lock demands it.
    if !is(&variables, "AWS_REQUEST_CHECKSUM_CALCULATION", "when_required") {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    for (name, value) in variables {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
    Ok(builder.with_bucket_name(bucket).with_retry(retry).build()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_variable_that_would_be_ignored_is_refused_by_name_unless_others_make_it_needless() {
        let refusal = |text: &str| {
            let pairs = text.split(' ').map(|it| it.split_once('=').unwrap());
            let variables = pairs.map(|(name, it)| (format!("AWS_{name}"), it.into())).collect();
            refuse_what_would_be_ignored(&variables).err().map(|it| it.to_string())
        };
        for (refused, cure) in [
            ("PROFILE=shop ACCESS_KEY_ID=a", "REGION=eu-west-1"),
            ("SHARED_CREDENTIALS_FILE=keys REGION=eu-west-1", "ACCESS_KEY_ID=a"),
            ("USE_FIPS_ENDPOINT=True", "ENDPOINT_URL=https://fips.example"),
            ("EC2_METADATA_DISABLED=true", "WEB_IDENTITY_TOKEN_FILE=token"),
        ] {
            let name = refused.split('=').next().unwrap();
            assert!(refusal(refused).unwrap().starts_with(&format!("AWS_{name} ")));
            assert_eq!(refusal(&format!("{refused} {cure}")), None);
        }
        assert_eq!(refusal("PROFILE="), None);
    }
}
