//! TLS 1.3, trusting the cluster's authority and no other.

use std::{fs, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig, version::TLS13};

use crate::{Keys, chain::Short, keys::read_secret};

/// The name in a node's certificate. It is never looked up. An authority may serve many clusters,
/// so it includes the cluster's id.
pub fn identity(cluster_id: &str, node: &str) -> String {
    format!("{node}.{cluster_id}.ledgerline.internal")
}

/// Whether a chain that has been verified is that of this identity.
pub fn is_for(chain: &[CertificateDer], identity: &str) -> bool {
    let leaf = chain.first().and_then(|leaf| ParsedCertificate::try_from(leaf).ok());
    leaf.zip(ServerName::try_from(identity).ok())
        .is_some_and(|(leaf, name)| verify_server_name(&leaf, &name).is_ok())
}

/// For calling a node's API. `authority` is one or more certificates, in PEM.
pub fn caller(authority: &str) -> Result<ClientConfig> {
    Ok(client_builder(roots(authority)?)?.with_no_client_auth())
}

/// One node's three uses of its certificate.
#[derive(Clone)]
pub struct NodeTls {
    /// Callers are known by their tokens.
    pub api: Arc<ServerConfig>,
    /// Between nodes, both ends show a certificate.
    pub accept: Arc<ServerConfig>,
    pub dial: Arc<ClientConfig>,
}

impl NodeTls {
    /// Fails now, and says why, if the other nodes would refuse this one.
    pub fn load(authority: &str, cluster_id: &str, node: &str, keys: &Keys) -> Result<Self> {
        let path = keys.certificate(node);
        let read_chain = || certificates(&fs::read_to_string(&path)?);
        let chain = read_chain().with_context(|| path.display().to_string())?;
        let key = read_secret(&keys.private_key(node))?;
        // The parser's own error may quote the key.
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes())
            .map_err(|_| anyhow!("{:?} holds no private key", keys.private_key(node)))?;

        let roots = roots(authority)?;
        let peers =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        let peers: Arc<dyn ClientCertVerifier> = Arc::new(Short(peers));
        peers
            .verify_client_cert(&chain[0], &chain[1..], UnixTime::now())
            .with_context(|| format!("checking {path:?} against the cluster file's authority"))?;
        let identity = identity(cluster_id, node);
        ensure!(is_for(&chain, &identity), "{path:?} is not a certificate for {identity}");

        let server = |clients| -> Result<_> {
            let mut config = ServerConfig::builder_with_provider(provider())
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(clients)
                .with_single_cert(chain.clone(), key.clone_key())?;
            // Connections last, so resumption would only be state that strangers can fill.
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Ok(config)
        };
        let (accept, mut api) = (server(peers)?, server(WebPkiClientVerifier::no_client_auth())?);
        api.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let mut dial = client_builder(roots)?.with_client_auth_cert(chain, key)?;
        dial.resumption = Resumption::disabled();
        Ok(Self { api: api.into(), accept: accept.into(), dial: dial.into() })
    }
}

fn client_builder(
    roots: Arc<RootCertStore>,
) -> Result<rustls::ConfigBuilder<ClientConfig, rustls::client::WantsClientCert>> {
    let builder = ClientConfig::builder_with_provider(provider());
    let servers = Short(WebPkiServerVerifier::builder_with_provider(roots, provider()).build()?);
    let builder = builder.with_protocol_versions(&[&TLS13])?.dangerous();
    Ok(builder.with_custom_certificate_verifier(Arc::new(servers)))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
fn provider() -> Arc<CryptoProvider> {
    // Not P-384: ring's is slow, and a stranger could have the core thread do it.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

pub(crate) fn roots(authority: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(authority).context("the authority")? {
        roots.add(certificate).context("the authority")?;
    }
    Ok(Arc::new(roots))
}

fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    ensure!(!found.is_empty(), "there is no certificate in it");
    Ok(found)
}
