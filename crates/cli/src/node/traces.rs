//! Exports a coordinator's spans by OTLP over HTTP, if the standard `OTEL_` variables name an endpoint.
//!
//! One thread does the sending, and the spans that do not fit in its queue are dropped.

use std::{env, fs, time::Duration};

use anyhow::{Context, Result, ensure};
use opentelemetry::trace::TracerProvider;
use opentelemetry::{KeyValue, global::BoxedTracer};
use opentelemetry_otlp::{
    OTEL_EXPORTER_OTLP_TIMEOUT_DEFAULT, Protocol, SpanExporter, WithExportConfig, WithHttpConfig,
};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::trace::{Sampler, SdkTracerProvider};
use reqwest::{Certificate, Identity, blocking};

/// A node that is ending waits this long for its last spans to be taken.
const PATIENCE: Duration = Duration::from_millis(300);

/// Dropping it empties the queue.
pub struct Traces(SdkTracerProvider);

impl Drop for Traces {
    fn drop(&mut self) {
        let _ = self.0.shutdown_with_timeout(PATIENCE);
    }
}

/// Platforms set these variables for every process, so a mistake in them does not stop the node.
pub fn start(node: &str) -> Option<Traces> {
    let is_off = variable("OTEL_SDK_DISABLED").is_some_and(|it| it.eq_ignore_ascii_case("true"))
        || variable("OTEL_TRACES_EXPORTER").is_some_and(|it| !it.to_lowercase().contains("otlp"));
    if is_off || of_the_exporter("ENDPOINT").is_none() {
        return None;
    }
    let provider = provider(node).inspect_err(|error| {
        tracing::warn!("no spans will be exported: {error:#}");
    });
    let provider = provider.ok()?;
    ledgerline_api::export_spans(BoxedTracer::new(Box::new(provider.tracer("ledgerline"))));
    Some(Traces(provider))
}

fn provider(node: &str) -> Result<SdkTracerProvider> {
    let protocol = of_the_exporter("PROTOCOL");
    ensure!(
        protocol.is_none_or(|it| it.eq_ignore_ascii_case("http/protobuf")),
        "OTEL_EXPORTER_OTLP_PROTOCOL must be http/protobuf, for which collectors listen on port 4318"
    );
    #[allow(deprecated, reason = "the nodes use the same, so one library of ciphers will do")]
    drop(rustls::crypto::ring::default_provider().install_default());
    let instance = KeyValue::new("service.instance.id", node.to_owned());
    let mut resource = Resource::builder().with_attribute(instance);
    if variable("OTEL_SERVICE_NAME").is_none()
        && variable("OTEL_RESOURCE_ATTRIBUTES").is_none_or(|it| !it.contains("service.name="))
    {
        resource = resource.with_service_name("ledgerline");
    }
    let exporter = SpanExporter::builder().with_http().with_protocol(Protocol::HttpBinary);
    let provider = SdkTracerProvider::builder()
        .with_resource(resource.build())
        .with_batch_exporter(exporter.with_http_client(client()?).build()?)
        .with_sampler(sampler()?);
    Ok(provider.build())
}

/// The library reads no variable about certificates.
fn client() -> Result<blocking::Client> {
    let read = |name| {
        let read = |path: String| fs::read(&path).with_context(|| format!("reading {path}"));
        of_the_exporter(name).map(read).transpose()
    };
    let timeout_ms = of_the_exporter("TIMEOUT").and_then(|it| it.parse().ok());
    let timeout = timeout_ms.map_or(OTEL_EXPORTER_OTLP_TIMEOUT_DEFAULT, Duration::from_millis);
    let mut client = blocking::Client::builder().timeout(timeout);
    if let Some(authorities) = read("CERTIFICATE")? {
        client = client.tls_certs_only(Certificate::from_pem_bundle(&authorities)?);
    }
    if let Some(certificate) = read("CLIENT_CERTIFICATE")? {
        let key = read("CLIENT_KEY")?.unwrap_or_default();
        client = client.identity(Identity::from_pem(&[certificate, key].join(&b'\n'))?);
    }
    Ok(client.build()?)
}

/// For a name that it does not know, the library would make a span of every commit, which may be 100,000 a second.
fn sampler() -> Result<Sampler> {
    let name = variable("OTEL_TRACES_SAMPLER").unwrap_or("parentbased_always_off".into());
    let name = name.to_lowercase();
    let root = name.strip_prefix("parentbased_");
    let sampler = match root.unwrap_or(&name) {
        "always_on" => Sampler::AlwaysOn,
        "always_off" => Sampler::AlwaysOff,
        "traceidratio" => {
            let ratio = variable("OTEL_TRACES_SAMPLER_ARG").map_or(Ok(1.0), |it| it.parse());
            Sampler::TraceIdRatioBased(ratio.context("OTEL_TRACES_SAMPLER_ARG is no number")?)
        }
        _ => {
            tracing::warn!(
                "there is no sampler {name}, so only sampled callers' spans are exported"
            );
            Sampler::ParentBased(Box::new(Sampler::AlwaysOff))
        }
    };
    Ok(if root.is_some() { Sampler::ParentBased(Box::new(sampler)) } else { sampler })
}

fn of_the_exporter(name: &str) -> Option<String> {
    variable(&format!("OTEL_EXPORTER_OTLP_TRACES_{name}"))
        .or_else(|| variable(&format!("OTEL_EXPORTER_OTLP_{name}")))
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|it| !it.is_empty())
}
