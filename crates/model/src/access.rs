//! What a token allows.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Invalid;

/// Written `read:seats`, `write:seats`, `overdraft:payments`, `metrics`, `monitor` or `admin`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Permission {
    /// Reads, and also conditions, since their outcome tells what the store holds.
    Read(String),
    Write(String),
    /// Opening an account that may overdraw, which is how money enters a ledger.
    Overdraft(String),
    /// Numbers alone.
    Metrics,
    /// Metrics, and also status, locks and the console, which name busy keys in every store.
    Monitor,
    /// All that a monitor may see, and also tokens and orders to nodes.
    Admin,
}

/// What an application may do with one token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// An application's tokens share one space of transaction ids, and nobody else's do.
    pub app: String,
    pub permissions: Vec<Permission>,
}

/// A token that is in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenEntry {
    /// What to revoke it by. It is no secret.
    pub id: String,
    #[serde(flatten)]
    pub grant: Grant,
}

impl Permission {
    pub fn store(&self) -> Option<&str> {
        match self {
            Self::Read(store) | Self::Write(store) | Self::Overdraft(store) => Some(store),
            Self::Metrics | Self::Monitor | Self::Admin => None,
        }
    }
}

impl fmt::Display for Permission {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Read(store) => write!(f, "read:{store}"),
            Self::Write(store) => write!(f, "write:{store}"),
            Self::Overdraft(store) => write!(f, "overdraft:{store}"),
            Self::Metrics => f.write_str("metrics"),
            Self::Monitor => f.write_str("monitor"),
            Self::Admin => f.write_str("admin"),
        }
    }
}

impl FromStr for Permission {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        match (text, text.split_once(':')) {
            (_, Some(("read", store))) => Ok(Self::Read(store.into())),
            (_, Some(("write", store))) => Ok(Self::Write(store.into())),
            (_, Some(("overdraft", store))) => Ok(Self::Overdraft(store.into())),
            ("metrics", _) => Ok(Self::Metrics),
            ("monitor", _) => Ok(Self::Monitor),
            ("admin", _) => Ok(Self::Admin),
            _ => Err(Invalid::new(
                "permission",
                "must be read:STORE, write:STORE, overdraft:STORE, metrics, monitor or admin",
            )),
        }
    }
}

impl TryFrom<String> for Permission {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Self, Invalid> {
        text.parse()
    }
}

impl From<Permission> for String {
    fn from(permission: Permission) -> Self {
        permission.to_string()
    }
}
