//! Bearer tokens. Each is 256 random bits, so a plain hash of one is safe to store and to publish.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use ledgerline_model::Invalid;
use ring::digest::{SHA256, digest};
use ring::{hmac, rand};

/// Lets a scanner for leaked secrets recognise one.
const PREFIX: &str = "llt_";

/// A secret. It has no `Display`, and its `Debug` hides it, so it cannot be logged by accident.
#[derive(Clone)]
pub struct Token([u8; 32]);

impl Token {
    pub fn generate() -> Self {
        Self(rand::generate(&rand::SystemRandom::new()).expect("the system has entropy").expose())
    }

    pub fn reveal(&self) -> String {
        format!("{PREFIX}{}", BASE64.encode(self.0))
    }

    /// What the cluster keeps in place of the token.
    pub fn hash(&self) -> String {
        let hash = digest(&SHA256, &self.0);
        let digits = hash.as_ref().iter().flat_map(|byte| [byte >> 4, byte & 15]);
        digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])).collect()
    }

    /// What a store node is shown in place of this token. Whoever has taken that node over learns
    /// nothing that any other node would accept.
    pub fn pass_for(&self, node: &str) -> Self {
        let pass = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), node.as_bytes());
        Self(pass.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }
}

impl FromStr for Token {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let bytes = text.trim().strip_prefix(PREFIX).and_then(|text| BASE64.decode(text).ok());
        let token = bytes.and_then(|bytes| bytes.try_into().ok()).map(Self);
        token.ok_or_else(|| Invalid::new("token", "is not a Ledgerline token"))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

/// The header in which an administrator names the application whose ids it means.
pub const APP_HEADER: &str = "ledgerline-app";
