//! From when to when a certificate is valid.

use std::{fmt, time::Duration};

use anyhow::Result;
use rustls::pki_types::{CertificateDer, UnixTime};
use x509_parser::time::ASN1Time;

/// A certificate is due for renewal this long before its end, or in the last third of a shorter life.
const NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

/// Where in a node's chain a certificate is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    Node,
    Intermediate,
    Authority,
}

impl Position {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Intermediate => "intermediate",
            Self::Authority => "authority",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    NotYetValid,
    Valid,
    DueForRenewal,
    Expired,
}

#[derive(Clone, Debug)]
pub struct Lifetime {
    pub position: Position,
    subject: String,
    not_before: ASN1Time,
    not_after: ASN1Time,
}

impl Lifetime {
    pub(crate) fn of(certificate: &CertificateDer, position: Position) -> Result<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate)?;
        let (subject, dates) = (parsed.subject().to_string(), parsed.validity());
        Ok(Self { position, subject, not_before: dates.not_before, not_after: dates.not_after })
    }

    pub fn start_unix_s(&self) -> u64 {
        self.not_before.timestamp().try_into().unwrap_or(0)
    }

    pub fn end_unix_s(&self) -> u64 {
        self.not_after.timestamp().try_into().unwrap_or(0)
    }

    pub fn phase(&self, now: UnixTime) -> Phase {
        let (start, end) = (self.start_unix_s(), self.end_unix_s());
        match now.as_secs() {
            now if now < start => Phase::NotYetValid,
            now if now > end => Phase::Expired,
            now if end - now < NOTICE.as_secs().min((end - start) / 3) => Phase::DueForRenewal,
            _ => Phase::Valid,
        }
    }

    pub(crate) fn includes(&self, now: UnixTime) -> bool {
        matches!(self.phase(now), Phase::Valid | Phase::DueForRenewal)
    }
}

impl fmt::Display for Lifetime {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { position, subject, not_before, not_after } = self;
        let whose = position.as_str();
        write!(f, "the {whose}'s certificate {subject:?} is valid from {not_before} to {not_after}")
    }
}
