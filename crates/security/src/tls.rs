//! TLS 1.3, trusting the cluster's authority and no other.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use ledgerline_text_file as text_file;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig, version::TLS13};

use crate::coordinator::{DOMAIN, NoStoreNode};
use crate::{Keys, Lifetime, Position};
use crate::{chain::Short, keys::read_secret};

/// What a caller names in its first TLS message (ALPN), if it will show a ticket and no certificate.
pub(crate) const TICKET_PROTOCOL: &[u8] = b"ledgerline-ticket";

/// The name in a node's certificate. It is never looked up. An authority may serve many clusters,
/// so it includes the cluster's id.
pub fn identity(cluster_id: &str, node: &str) -> String {
    format!("{node}.{cluster_id}{DOMAIN}")
}

/// Of any node of any cluster.
pub fn is_identity(name: &str) -> bool {
    name.ends_with(DOMAIN)
}

/// Whether a chain that has been verified is that of this identity.
pub fn is_for(chain: &[CertificateDer], identity: &str) -> bool {
    let leaf = chain.first().and_then(|leaf| ParsedCertificate::try_from(leaf).ok());
    leaf.zip(ServerName::try_from(identity).ok())
        .is_some_and(|(leaf, name)| verify_server_name(&leaf, &name).is_ok())
}

/// The host of a `host:port`, as a certificate names it.
pub(crate) fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// Whether this text is fit to be given to every node as an authority.
pub fn check_authority(authority: &str) -> Result<()> {
    ensure!(!authority.contains("PRIVATE KEY"), "give the authority without its private key");
    roots(authority).map(drop)
}

/// For calling a node's API. `authority` is one or more certificates, in PEM.
pub fn caller(authority: &str) -> Result<ClientConfig> {
    Ok(client_builder(roots(authority)?)?.with_no_client_auth())
}

/// For calling a coordinator, or a proxy before some, of which only an address is known.
pub fn coordinator_verifier(authority: &str) -> Result<Arc<dyn ServerCertVerifier>> {
    Ok(Arc::new(NoStoreNode(Arc::new(server_verifier(roots(authority)?)?))))
}

/// One node's three uses of its certificate.
#[derive(Clone)]
pub struct NodeTls {
    /// Callers are known by their tokens.
    pub api: Arc<ServerConfig>,
    /// Between nodes, both ends show a certificate.
    pub accept: Arc<ServerConfig>,
    pub dial: Arc<ClientConfig>,
    /// For a caller that asks to show a [`Ticket`](crate::Ticket) instead. It can never pass for a node.
    pub accept_with_ticket: Arc<ServerConfig>,
    pub dial_with_ticket: Arc<ClientConfig>,
    /// Of each certificate from its own up to the authority's.
    pub lifetimes: Vec<Lifetime>,
    /// Its own certificate, then any intermediate ones.
    pub chain: Vec<CertificateDer<'static>>,
    pub key: Arc<PrivateKeyDer<'static>>,
}

impl NodeTls {
    /// Fails now, and says why, if other nodes or clients would refuse this one.
    pub fn load(authority: &str, cluster_id: &str, node: &str, keys: &Keys) -> Result<Self> {
        let path = keys.certificate(node);
        let read_chain = || certificates(&text_file::read(&path)?);
        let chain = read_chain().with_context(|| path.display().to_string())?;
        let key = read_secret(&keys.private_key(node))?;
        // The parser's own error may quote the key.
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes())
            .map_err(|_| anyhow!("{:?} holds no private key", keys.private_key(node)))?;

        let lifetimes = check_chain(&chain, &identity(cluster_id, node), authority)
            .with_context(|| format!("checking {path:?} against the cluster file's authority"))?;
        let mut api = server(&chain, &key, WebPkiClientVerifier::no_client_auth())?;
        api.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let (accept, dial) = between_nodes(&chain, &key, authority)?;
        let mut accept_with_ticket = server(&chain, &key, WebPkiClientVerifier::no_client_auth())?;
        accept_with_ticket.alpn_protocols = vec![TICKET_PROTOCOL.into()];
        Ok(Self {
            api: api.into(),
            accept,
            dial,
            accept_with_ticket: accept_with_ticket.into(),
            dial_with_ticket: caller_with_ticket(authority)?,
            lifetimes,
            chain,
            key: key.into(),
        })
    }

    /// From now on, other nodes' certificates must be from one of these.
    pub fn trust(&mut self, authority: &str) -> Result<()> {
        (self.accept, self.dial) = between_nodes(&self.chain, &self.key, authority)?;
        self.dial_with_ticket = caller_with_ticket(authority)?;
        Ok(())
    }

    /// Whether a client that knows only this `host:port` would accept the certificate.
    pub fn names_host_of(&self, address: &str) -> bool {
        is_for(&self.chain, host_of(address))
    }
}

fn server(
    chain: &[CertificateDer<'static>],
    key: &PrivateKeyDer,
    clients: Arc<dyn ClientCertVerifier>,
) -> Result<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(clients)
        .with_single_cert(chain.into(), key.clone_key())?;
    // Connections last, so resumption would only be state that strangers can fill.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

fn caller_with_ticket(authority: &str) -> Result<Arc<ClientConfig>> {
    let mut config = caller(authority)?;
    config.alpn_protocols = vec![TICKET_PROTOCOL.into()];
    Ok(config.into())
}

/// For accepting and for dialling.
fn between_nodes(
    chain: &[CertificateDer<'static>],
    key: &PrivateKeyDer,
    authority: &str,
) -> Result<(Arc<ServerConfig>, Arc<ClientConfig>)> {
    let roots = roots(authority)?;
    let accept = server(chain, key, client_verifier(roots.clone())?)?;
    let mut dial = client_builder(roots)?.with_client_auth_cert(chain.into(), key.clone_key())?;
    dial.resumption = Resumption::disabled();
    Ok((accept.into(), dial.into()))
}

fn client_builder(
    roots: Arc<RootCertStore>,
) -> Result<rustls::ConfigBuilder<ClientConfig, rustls::client::WantsClientCert>> {
    let builder = ClientConfig::builder_with_provider(provider());
    let builder = builder.with_protocol_versions(&[&TLS13])?.dangerous();
    Ok(builder.with_custom_certificate_verifier(Arc::new(server_verifier(roots)?)))
}

fn server_verifier(roots: Arc<RootCertStore>) -> Result<Short<WebPkiServerVerifier>> {
    Ok(Short(WebPkiServerVerifier::builder_with_provider(roots, provider()).build()?))
}

fn client_verifier(roots: Arc<RootCertStore>) -> Result<Arc<dyn ClientCertVerifier>> {
    let builder = WebPkiClientVerifier::builder_with_provider(roots, provider());
    Ok(Arc::new(Short(builder.build()?)))
}

/// Checks a node's chain for both of its uses, and returns the lifetimes along it.
fn check_chain(chain: &[CertificateDer], identity: &str, authority: &str) -> Result<Vec<Lifetime>> {
    let (leaf, intermediates, now) = (&chain[0], &chain[1..], UnixTime::now());
    let verify = |roots: Arc<RootCertStore>| -> Result<()> {
        client_verifier(roots.clone())?.verify_client_cert(leaf, intermediates, now)?;
        ensure!(is_for(chain, identity), "it is not a certificate for {identity}");
        let name = identity.try_into()?;
        server_verifier(roots)?.verify_server_cert(leaf, intermediates, &name, &[], now)?;
        Ok(())
    };
    verify(roots(authority)?)?;
    // Other authorities in the file, such as one that is being replaced, are not this node's concern.
    let mut signers = certificates(authority)?;
    signers.retain(|it| store_of(vec![it.clone()]).and_then(verify).is_ok());
    let mut lifetimes = vec![Lifetime::of(leaf, Position::Node)];
    lifetimes.extend(intermediates.iter().map(|it| Lifetime::of(it, Position::Intermediate)));
    lifetimes.push(longest_valid(&signers));
    lifetimes.into_iter().collect()
}

/// Of these authorities, the valid one that lasts longest. Unlike most clients, rustls never looks at their dates.
fn longest_valid(authorities: &[CertificateDer]) -> Result<Lifetime> {
    let lifetimes = authorities.iter().map(|it| Lifetime::of(it, Position::Authority));
    let (lifetimes, now) = (lifetimes.collect::<Result<Vec<_>>>()?, UnixTime::now());
    let best = lifetimes.into_iter().max_by_key(|it| (it.includes(now), it.end_unix_s()));
    let best = best.context("there is no authority")?;
    ensure!(best.includes(now), "the authority has expired, or is not valid yet: {best}");
    Ok(best)
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
fn provider() -> Arc<CryptoProvider> {
    // Not P-384: ring's is slow, and a stranger could have the core thread do it.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

pub(crate) fn roots(authority: &str) -> Result<Arc<RootCertStore>> {
    certificates(authority).and_then(store_of).context("the authority")
}

fn store_of(authorities: Vec<CertificateDer>) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in authorities {
        roots.add(certificate)?;
    }
    Ok(Arc::new(roots))
}

fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    ensure!(!found.is_empty(), "there is no certificate in it");
    Ok(found)
}
