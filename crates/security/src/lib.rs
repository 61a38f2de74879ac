//! Who a node or a caller is. `docs/security.md` has the threat model.
//!
//! The cluster file is the root of trust, and holds no secret: it has the authority's certificate
//! and the hashes of the first tokens. The secrets are in a directory of [`Keys`]. A node proves
//! who it is with a certificate for its [`tls::identity`], and a caller with a [`Token`].

pub mod authorities;
mod chain;
mod coordinator;
#[cfg(feature = "issue")]
mod issue;
mod keys;
mod lifetime;
mod reception;
mod ticket;
pub mod tls;
mod token;

#[cfg(feature = "issue")]
pub use issue::added::{Signer, issue_for_added};
#[cfg(feature = "issue")]
pub use issue::issue;
pub use keys::Keys;
pub use lifetime::{Lifetime, Phase, Position};
pub use reception::Reception;
pub use ticket::Ticket;
pub use token::{APP_HEADER, Token};
