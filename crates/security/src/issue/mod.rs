//! Makes a cluster's keys.

pub mod added;

use std::fs::{DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::{collections::BTreeSet, io, io::Write, path, path::Path};

use anyhow::{Context, Result, ensure};
use ledgerline_model::Topology;
use ledgerline_model::cluster::{NodeEntry, Security};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyUsagePurpose::{DigitalSignature, KeyCertSign};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::pki_types::ServerName;
use time::{Duration, OffsetDateTime};

use crate::authorities::{self, FOR_STORES};
use crate::{Keys, Token, coordinator, tls};

const LIFETIME: Duration = Duration::days(3650);
/// A host whose clock is behind must not find its certificate to be from the future.
const BACKDATED: Duration = Duration::days(7);

/// Fills `keys`, which must not exist yet, and returns what the cluster file should say.
///
/// Given the operator's own `authority`, it writes a signing request in place of each certificate.
/// Otherwise it makes [two authorities](authorities), whose keys are never written down, and so can never be stolen.
///
/// Nothing can make the keys again, so they are durable before the cluster file can name them.
pub fn issue(topology: &Topology, keys: &Keys, authority: Option<String>) -> Result<Security> {
    issue_with(topology, keys, authority, |path| File::open(path)?.sync_all())
}

fn issue_with(
    topology: &Topology,
    keys: &Keys,
    authority: Option<String>,
    sync: impl Fn(&Path) -> io::Result<()>,
) -> Result<Security> {
    let sync = |path: &Path| sync(path).with_context(|| format!("syncing {}", path.display()));
    let write = |path: &Path, text: &str| create(path, text).and_then(|()| sync(path));
    let (id, nodes) =
        (&topology.file().id, Vec::from_iter(topology.nodes().map(|it| topology.node(it))));
    let names: BTreeSet<_> = nodes.iter().map(|node| node.name.to_lowercase()).collect();
    ensure!(names.len() == nodes.len(), "certificates cannot tell names apart by case alone");
    let wanted = topology.nodes().map(|node| {
        params_with_role(&topology.file().id, topology.node(node), topology.is_coordinator(node))
    });
    let wanted = wanted.collect::<Result<Vec<_>>>()?;
    let (authority, issuers) = match authority {
        Some(theirs) => {
            tls::check_authority(&theirs)?;
            (theirs, None)
        }
        None => {
            let coordinators = new_authority(&format!("Ledgerline {id}"))?;
            let stores = new_authority(&format!("Ledgerline {id}{FOR_STORES}"))?;
            (coordinators.pem() + &stores.pem(), Some([stores, coordinators]))
        }
    };

    DirBuilder::new().mode(0o700).create(&keys.0).with_context(|| format!("{:?}", keys.0))?;
    write(&keys.authority(), &authorities::for_clients(&authority))?;
    write(&keys.nodes_authority(), &authority)?;
    for (node, params) in topology.nodes().zip(wanted) {
        let issuer = issuers.as_ref().map(|it| &it[usize::from(topology.is_coordinator(node))]);
        write_key(keys, &topology.node(node).name, params, issuer, write)?;
    }

    let (root, metrics) = (Token::generate(), Token::generate());
    write(&keys.root_token(), &(root.reveal() + "\n"))?;
    write(&keys.metrics_token(), &(metrics.reveal() + "\n"))?;
    // A file's own sync saves neither its name nor its directory's.
    sync(&keys.0)?;
    path::absolute(&keys.0)?.parent().map_or(Ok(()), sync)?;
    let stores = topology.nodes().filter(|&node| !topology.is_coordinator(node));
    let names = stores.map(|node| &topology.node(node).name);
    Ok(Security {
        authority,
        root_token: root.hash(),
        metrics_token: metrics.hash(),
        passes: names.map(|name| (name.clone(), root.pass_for(name).hash())).collect(),
    })
}

fn new_authority(subject: &str) -> Result<CertifiedIssuer<'static, KeyPair>> {
    let mut params = params(subject, Vec::new())?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyCertSign];
    Ok(CertifiedIssuer::self_signed(params, new_key()?)?)
}

/// A new key for the node, and its certificate, or a signing request if there is no issuer.
fn write_key(
    keys: &Keys,
    name: &str,
    mut params: CertificateParams,
    issuer: Option<&CertifiedIssuer<KeyPair>>,
    write: impl Fn(&Path, &str) -> Result<()>,
) -> Result<()> {
    let (key, path) = (new_key()?, keys.certificate(name));
    write(&keys.private_key(name), &key.serialize_pem())?;
    if let Some(issuer) = issuer {
        params.use_authority_key_identifier_extension = true;
        write(&path, &params.signed_by(&key, issuer)?.pem())
    } else {
        write(&path.with_extension("csr"), &params.serialize_request(&key)?.pem()?)
    }
}

/// Clients that have no cluster file know a coordinator by its name. All coordinators also share a second,
/// for clients and proxies that can check only one name.
fn params_with_role(
    id: &str,
    entry: &NodeEntry,
    is_coordinator: bool,
) -> Result<CertificateParams> {
    let mut params = node_params(id, entry)?;
    if is_coordinator {
        let name = tls::identity(id, coordinator::NAME).try_into()?;
        params.subject_alt_names.push(rcgen::SanType::DnsName(name));
    } else {
        ensure!(
            !coordinator::is_name(&entry.name),
            "only a coordinator may be named {}",
            entry.name
        );
    }
    Ok(params)
}

/// Nodes check the identity. The host is for clients that know only an address.
fn node_params(cluster_id: &str, node: &NodeEntry) -> Result<CertificateParams> {
    let identity = tls::identity(cluster_id, &node.name);
    ServerName::try_from(identity.as_str()).with_context(|| identity.clone())?;
    let host = tls::host_of(&node.api);
    let mut names = vec![identity, host.into()];
    if ["127.0.0.1", "::1"].contains(&host) {
        names.push("localhost".into());
    }
    let mut params = params(&node.name, names)?;
    params.key_usages = vec![DigitalSignature];
    params.extended_key_usages = vec![ServerAuth, ClientAuth];
    Ok(params)
}

fn params(subject: &str, names: Vec<String>) -> Result<CertificateParams> {
    let (mut params, now) = (CertificateParams::new(names)?, OffsetDateTime::now_utc());
    params.distinguished_name.push(DnType::CommonName, subject);
    (params.not_before, params.not_after) = (now - BACKDATED, now + LIFETIME);
    Ok(params)
}

/// The default, P-384, makes a handshake many times dearer, and any stranger can start one.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn create(path: &Path, text: &str) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("writing {}", path.display()))
}

#[cfg(test)]
mod own_authority_tests;
#[cfg(test)]
mod tests;
