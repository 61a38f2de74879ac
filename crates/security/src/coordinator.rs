//! Tells a coordinator's certificate from a store node's, for a client that has no cluster file.
//!
//! Every node's certificate names its host, and a store node may share one with a coordinator. If it took
//! that coordinator's port, a client that checked only the host would hand it a token.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};
use x509_parser::extensions::GeneralName;

use crate::chain::leave_signatures_to_inner;

/// Ends the name of every node.
pub(crate) const DOMAIN: &str = ".ledgerline.internal";
/// A coordinator's certificate has this for a node's name, alone or with a hyphen and a number.
pub const NAME: &str = "coordinator";

pub fn is_name(node: &str) -> bool {
    let (word, number) = node.split_once('-').unwrap_or((node, "0"));
    let is_number = !number.is_empty() && number.bytes().all(|byte| byte.is_ascii_digit());
    word.eq_ignore_ascii_case(NAME) && is_number
}

/// The nodes that a certificate is for. A proxy's is for none.
fn nodes_in(leaf: &CertificateDer) -> Option<Vec<String>> {
    let (_, parsed) = x509_parser::parse_x509_certificate(leaf).ok()?;
    let names = &parsed.subject_alternative_name().ok()??.value.general_names;
    let node = |name: &GeneralName| {
        let GeneralName::DNSName(name) = name else { return None };
        Some(name.to_ascii_lowercase().strip_suffix(DOMAIN)?.split('.').next()?.to_owned())
    };
    Some(names.iter().filter_map(node).collect())
}

/// A verifier that also refuses store nodes.
#[derive(Debug)]
pub struct NoStoreNode(pub Arc<dyn ServerCertVerifier>);

impl ServerCertVerifier for NoStoreNode {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = self.0.verify_server_cert(leaf, intermediates, name, ocsp_response, now)?;
        let nodes = nodes_in(leaf).ok_or(CertificateError::BadEncoding)?;
        match nodes.first() {
            Some(node) if !nodes.iter().any(|it| is_name(it)) => Err(Error::General(format!(
                "its certificate is for {node}, which is not a coordinator"
            ))),
            _ => Ok(verified),
        }
    }

    leave_signatures_to_inner!();
}
