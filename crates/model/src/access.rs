//! What a token allows.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{AppId, Invalid};

/// The root token's application.
pub const ROOT_APP: &str = "root";
/// What a coordinator answers, with 503, to a token that it can neither take nor refuse. Operators' calls go by these words.
pub const UNVERIFIED: &str = "the token cannot be checked while the catalog is out of reach";
/// In the registry, a token's hash follows this, and the value is its [`Grant`] in JSON.
pub const REGISTRY_PREFIX: &str = "token/";
/// In the registry, the id of a revoked token whose timers must not fire follows this.
pub const STOLEN_PREFIX: &str = "stolen/";

/// The start of a token's hash, by which operators know it. It is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId(pub u64);

impl TokenId {
    pub const DIGITS: usize = 16;

    pub fn of_hash(hash: &str) -> Option<Self> {
        hash.get(..Self::DIGITS)?.parse().ok()
    }

    /// How the layout's digest of this token ends, once it is revoked.
    pub fn tag(self) -> String {
        format!("{:08x}", crate::partition_hash(&self.to_string()) as u32)
    }

    /// The token that this entry of the registry calls stolen, if it is such an entry.
    pub fn stolen_in(name: &str) -> Option<Self> {
        name.strip_prefix(STOLEN_PREFIX)?.parse().ok()
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let id = u64::from_str_radix(text, 16).ok().map(Self);
        id.filter(|it| it.to_string() == text)
            .ok_or_else(|| Invalid::new("id", "must be 16 hexadecimal digits, in lower case"))
    }
}

/// The space of transaction ids that belongs to the application of this name.
pub fn app_id(name: &str) -> AppId {
    AppId(u64::from_be_bytes(*Sha256::digest(name).first_chunk().expect("SHA-256 gives 32 bytes")))
}

/// Written `read:seats`, `write:seats`, `debit:payments:buyer-`, `metrics`, `monitor` or `admin`.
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
    /// One right, on the partitions or accounts whose names begin with the prefix.
    Within {
        right: Right,
        store: String,
        prefix: String,
    },
}

/// What an operation may need on a partition or an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    Read,
    /// On a ledger, it includes [`Open`](Self::Open), [`Debit`](Self::Debit) and [`Credit`](Self::Credit).
    Write,
    Overdraft,
    Open,
    Debit,
    Credit,
}

impl Right {
    const ALL: [Self; 6] =
        [Self::Read, Self::Write, Self::Overdraft, Self::Open, Self::Debit, Self::Credit];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Overdraft => "overdraft",
            Self::Open => "open",
            Self::Debit => "debit",
            Self::Credit => "credit",
        }
    }

    /// The widest right that includes this one.
    pub fn widest(self) -> Self {
        match self {
            Self::Open | Self::Debit | Self::Credit => Self::Write,
            Self::Read | Self::Write | Self::Overdraft => self,
        }
    }
}

/// What an application may do with one token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// An application's tokens share one space of transaction ids, and nobody else's do.
    pub app: String,
    pub permissions: Vec<Permission>,
}

impl Grant {
    /// With its token's hash, if that entry of the registry is a token's. One that this version cannot understand allows nothing.
    pub fn in_entry<'a>(name: &'a str, value: &[u8]) -> Option<(&'a str, Self)> {
        Some((name.strip_prefix(REGISTRY_PREFIX)?, serde_json::from_slice(value).ok()?))
    }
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
        self.scope().map(|(_, store, _)| store)
    }

    /// `name` is a partition or an account. The empty one stands for the whole store.
    pub fn allows(&self, wanted: Right, store: &str, name: &str) -> bool {
        self.scope().is_some_and(|(right, own, prefix)| {
            (right == wanted || right == wanted.widest())
                && own == store
                && name.starts_with(prefix)
        })
    }

    fn scope(&self) -> Option<(Right, &str, &str)> {
        match self {
            Self::Read(store) => Some((Right::Read, store, "")),
            Self::Write(store) => Some((Right::Write, store, "")),
            Self::Overdraft(store) => Some((Right::Overdraft, store, "")),
            Self::Within { right, store, prefix } => Some((*right, store, prefix)),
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
            Self::Within { right, store, prefix } => {
                let colon = if prefix.is_empty() { "" } else { ":" };
                write!(f, "{}:{store}{colon}{prefix}", right.as_str())
            }
        }
    }
}

impl FromStr for Permission {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let mut parts = text.splitn(3, ':');
        let (name, store, prefix) = (parts.next(), parts.next().map(String::from), parts.next());
        let right = Right::ALL.into_iter().find(|it| Some(it.as_str()) == name);
        match (text, right, store, prefix) {
            ("metrics", ..) => Ok(Self::Metrics),
            ("monitor", ..) => Ok(Self::Monitor),
            ("admin", ..) => Ok(Self::Admin),
            // A script's variable that was left unset must not grant the whole store.
            (.., Some("")) => Err(Invalid::new("permission", "must not have an empty prefix")),
            (_, Some(Right::Read), Some(store), None) => Ok(Self::Read(store)),
            (_, Some(Right::Write), Some(store), None) => Ok(Self::Write(store)),
            (_, Some(Right::Overdraft), Some(store), None) => Ok(Self::Overdraft(store)),
            (_, Some(right), Some(store), prefix) => {
                Ok(Self::Within { right, store, prefix: prefix.unwrap_or_default().into() })
            }
            _ => Err(Invalid::new(
                "permission",
                "must be read:STORE, write:STORE, open:STORE, debit:STORE, credit:STORE or \
                 overdraft:STORE, each with an optional :PREFIX, or metrics, monitor or admin",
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
