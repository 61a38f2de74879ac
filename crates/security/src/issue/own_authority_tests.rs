//! What a node makes of the certificates that an operator's own authority may give it.

use rustls::pki_types::UnixTime;

use super::*;
use crate::{Phase, Position, tls::NodeTls};

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority(name: &str, [from, to]: [i64; 2]) -> Authority {
    let (mut params, now) = (params(name, Vec::new()).unwrap(), OffsetDateTime::now_utc());
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    (params.not_before, params.not_after) = (now + Duration::days(from), now + Duration::days(to));
    CertifiedIssuer::self_signed(params, new_key().unwrap()).unwrap()
}

fn load(signer: &Authority, trusted: &str, edit: fn(&mut CertificateParams)) -> Result<NodeTls> {
    let (dir, key) = (tempfile::tempdir()?, new_key()?);
    let mut leaf = params("c0", vec![tls::identity("test", "c0")])?;
    edit(&mut leaf);
    let keys = Keys(dir.path().into());
    create(&keys.certificate("c0"), &leaf.signed_by(&key, signer)?.pem())?;
    create(&keys.private_key("c0"), &key.serialize_pem())?;
    NodeTls::load(trusted, "test", "c0", &keys)
}

fn refusal(result: Result<NodeTls>) -> String {
    format!("{:#}", result.err().expect("it was accepted"))
}

#[test]
fn the_authority_that_signed_must_be_valid_now_and_no_other_matters() {
    let good = authority("good", [-9, 400]);
    for days in [[-9, -1], [1, 900]] {
        let bad = authority("bad", days);
        let both = bad.pem() + &good.pem();
        assert!(refusal(load(&bad, &both, |_| ())).contains("\"CN=bad\" is valid from"));
        let lifetimes = load(&good, &both, |_| ()).unwrap().lifetimes;
        assert!(lifetimes[1].to_string().starts_with("the authority's certificate \"CN=good\""));
    }
}

#[test]
fn a_certificate_must_serve_both_ends_of_a_connection() {
    let signer = authority("good", [-9, 400]);
    refusal(load(&signer, &signer.pem(), |it| it.extended_key_usages = vec![ServerAuth]));
    refusal(load(&signer, &signer.pem(), |it| it.extended_key_usages = vec![ClientAuth]));
}

#[test]
fn renewal_is_due_a_month_before_the_end_or_in_the_last_third_of_a_short_life() {
    use Phase::*;
    for (life, days) in [(400, [-1, 369, 371, 401]), (9, [-1, 5, 7, 10])] {
        let signer = authority("good", [0, life]);
        let lifetime = load(&signer, &signer.pem(), |_| ()).unwrap().lifetimes.remove(1);
        let on = |day: i64| {
            let seconds = lifetime.start_unix_s().saturating_add_signed(day * 86_400);
            lifetime.phase(UnixTime::since_unix_epoch(std::time::Duration::from_secs(seconds)))
        };
        assert_eq!(lifetime.position, Position::Authority);
        assert_eq!(days.map(on), [NotYetValid, Valid, DueForRenewal, Expired]);
    }
}
