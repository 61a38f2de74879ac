//! Bounds the work of checking a certificate chain, which anyone who reaches a port can cause.
//!
//! The search for a path to the authority tries the intermediate certificates in every order, and
//! parses each again at every step. So a chain is measured before anything in it is looked at.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// These have five paths at most. An operator with more adds the upper ones to the authority.
const INTERMEDIATES: usize = 2;
/// Of the whole chain. A certificate with the largest usual key has about 2 KiB.
const CHAIN_BYTES: usize = 12 << 10;

/// The rest of a verifier that wraps another, and adds only a check of the certificates.
macro_rules! leave_signatures_to_inner {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            leaf: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, leaf, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            leaf: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, leaf, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}
pub(crate) use leave_signatures_to_inner;

/// A verifier that is shown only short chains.
#[derive(Debug)]
pub struct Short<V: ?Sized>(pub Arc<V>);

fn measure(leaf: &CertificateDer, intermediates: &[CertificateDer]) -> Result<(), Error> {
    let bytes = leaf.len() + intermediates.iter().map(|it| it.len()).sum::<usize>();
    if intermediates.len() > INTERMEDIATES || bytes > CHAIN_BYTES {
        return Err(Error::General(format!(
            "a chain may have {INTERMEDIATES} intermediate certificates, and {CHAIN_BYTES} bytes"
        )));
    }
    Ok(())
}

impl<V: ClientCertVerifier + ?Sized> ClientCertVerifier for Short<V> {
    fn verify_client_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        measure(leaf, intermediates)?;
        self.0.verify_client_cert(leaf, intermediates, now)
    }

    /// A node has only one certificate to choose from, and a name for each added host would outgrow the handshake.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    leave_signatures_to_inner!();
}

impl<V: ServerCertVerifier + ?Sized> ServerCertVerifier for Short<V> {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        measure(leaf, intermediates)?;
        self.0.verify_server_cert(leaf, intermediates, name, ocsp_response, now)
    }

    leave_signatures_to_inner!();
}
