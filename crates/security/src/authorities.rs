//! Store nodes have authorities of their own, which clients are not given.
//!
//! A store node may share its host with a coordinator. `curl` and browsers check only the authority and the host.

use x509_parser::pem::parse_x509_pem;

/// For files that were joined. A byte-order mark would hide the certificate that follows it.
pub fn without_marks(pem: &str) -> String {
    pem.replace('\u{feff}', "")
}

/// Ends the common name of such an authority.
pub(crate) const FOR_STORES: &str = " for stores";

/// Of these certificates in PEM: those of store nodes' authorities, or else all the others.
fn select(authority: &str, for_stores: bool) -> String {
    let is_for_stores = |text: &str| {
        let (_, pem) = parse_x509_pem(text.as_bytes()).ok()?;
        let certificate = pem.parse_x509().ok()?;
        let name = certificate.subject().iter_common_name().next()?;
        Some(name.as_str().ok()?.ends_with(FOR_STORES))
    };
    let each = authority.split_inclusive("-----END CERTIFICATE-----").map(str::trim);
    let chosen =
        each.filter(|it| !it.is_empty() && is_for_stores(it).unwrap_or(false) == for_stores);
    chosen.flat_map(|it| [it, "\n"]).collect()
}

pub fn of_stores(authority: &str) -> String {
    select(authority, true)
}

pub fn for_clients(authority: &str) -> String {
    select(authority, false)
}
