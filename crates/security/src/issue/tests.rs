use std::{cell::RefCell, fs, path::PathBuf, sync::Arc};

use ledgerline_model::StoreKind;
use ledgerline_model::cluster::{ClusterFile, StoreEntry};
use rustls::SignatureScheme::ECDSA_NISTP256_SHA256;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConnection, Connection, ServerConnection};

use super::*;
use crate::tls::NodeTls;

fn topology() -> Topology {
    let members = |group: &str| Vec::from([0, 1, 2].map(|seat| format!("{group}{seat}")));
    let names = ["c", "s"].into_iter().flat_map(members);
    let node = |name| NodeEntry { name, peer: "host:1".into(), api: "host:2".into(), zone: None };
    let store = StoreEntry { name: "s".into(), kind: StoreKind::Kv, shards: vec![members("s")] };
    let file = ClusterFile::of_groups(members("c"), vec![members("c")], vec![store]);
    Topology::new(ClusterFile { nodes: names.map(node).collect(), ..file }).unwrap()
}

#[test]
fn every_key_and_every_name_on_the_way_to_it_survives_a_power_cut() {
    let dir = tempfile::tempdir().unwrap();
    let keys = Keys(dir.path().join("keys"));
    let list = |dir: &Path| fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    // A directory's sync saves the names that it has then, and a file's its content.
    let (names, contents) = (RefCell::new(BTreeSet::new()), RefCell::new(BTreeSet::new()));
    let sync = |path: &Path| {
        names.borrow_mut().extend(list(path));
        contents.borrow_mut().extend(fs::read(path).map(|bytes| (path.to_owned(), bytes)));
        Ok(())
    };
    issue_with(&topology(), &keys, None, sync).unwrap();
    let files: Vec<PathBuf> = list(&keys.0).collect();
    assert!(files.len() == 16 && names.borrow().contains(&keys.0));
    for file in files {
        assert!(names.borrow().contains(&file), "{file:?}");
        assert!(contents.borrow().contains(&(file.clone(), fs::read(file).unwrap())));
    }
}

/// Node `c0`, certified through so many intermediate authorities.
fn certified_through(intermediates: usize) -> Result<NodeTls> {
    let authority = |number: usize| {
        let mut params = params(&number.to_string(), Vec::new()).unwrap();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params
    };
    let mut issuer = CertifiedIssuer::self_signed(authority(0), new_key()?)?;
    let (root, mut chain) = (issuer.pem(), String::new());
    for number in 1..=intermediates {
        issuer = CertifiedIssuer::signed_by(authority(number), new_key()?, &issuer)?;
        chain.insert_str(0, &issuer.pem());
    }
    let (dir, key) = (tempfile::tempdir()?, new_key()?);
    let leaf = node_params("test", &topology().file().nodes[0])?.signed_by(&key, &issuer)?;
    let keys = Keys(dir.path().into());
    create(&keys.certificate("c0"), &(leaf.pem() + &chain))?;
    create(&keys.private_key("c0"), &key.serialize_pem())?;
    NodeTls::load(&root, "test", "c0", &keys)
}

/// Returns how many bytes that took.
fn shake_hands(dialler: &NodeTls, listener: &NodeTls) -> Result<usize> {
    let mut bytes = 0;
    let name = tls::identity("test", "c0").try_into()?;
    let mut ends: [Connection; 2] = [
        ClientConnection::new(dialler.dial.clone(), name)?.into(),
        ServerConnection::new(listener.accept.clone())?.into(),
    ];
    while ends.iter().any(|end| end.is_handshaking()) {
        let mut flight = Vec::new();
        while ends[0].wants_write() {
            ends[0].write_tls(&mut flight)?;
        }
        let mut rest = &flight[..];
        while !rest.is_empty() {
            ends[1].read_tls(&mut rest)?;
            ends[1].process_new_packets()?;
        }
        bytes += flight.len();
        ends.reverse();
    }
    Ok(bytes)
}

#[test]
fn a_handshake_does_not_grow_with_the_authorities_that_are_trusted() {
    let dir = tempfile::tempdir().unwrap();
    let (keys, file) = (Keys(dir.path().join("keys")), topology().file().clone());
    let topology = Topology::new(ClusterFile { id: "test".into(), ..file }).unwrap();
    let mut authorities = issue(&topology, &keys, None).unwrap().authority;
    authorities.extend((0..1_000).map(|it| new_authority(&format!("host {it}")).unwrap().pem()));
    let node = NodeTls::load(&authorities, "test", "c0", &keys).unwrap();
    assert!(shake_hands(&node, &node).unwrap() < 4 << 10);
}

#[test]
fn a_certificate_is_for_one_node_of_one_cluster_whoever_signed_it() {
    let (node, schemes) = (certified_through(0).unwrap(), [ECDSA_NISTP256_SHA256]);
    let own = node.dial.client_auth_cert_resolver.resolve(&[], &schemes).unwrap();
    let is_for = |(cluster, node)| tls::is_for(&own.cert, &tls::identity(cluster, node));
    assert_eq!([("test", "c0"), ("test", "c1"), ("other", "c0")].map(is_for), [true, false, false]);
}

/// The padded chains are valid, so only a measurement that comes before the search can refuse them.
#[test]
fn a_long_chain_is_refused_unread_from_either_end_and_a_short_one_is_accepted() {
    let node = certified_through(2).unwrap();
    shake_hands(&node, &node).unwrap();
    let refusal = format!("{:#}", certified_through(3).err().unwrap());
    assert!(refusal.contains("2 intermediate certificates"), "{refusal}");

    let node = certified_through(0).unwrap();
    let schemes = [ECDSA_NISTP256_SHA256];
    let own = node.dial.client_auth_cert_resolver.resolve(&[], &schemes).unwrap();
    let other = |names| {
        let certificate = params("x", vec!["host".into(); names]).unwrap();
        let pem = certificate.self_signed(&new_key().unwrap()).unwrap().pem();
        CertificateDer::from_pem_slice(pem.as_bytes()).unwrap()
    };
    for padding in [vec![other(1); 3], vec![other(2_100)]] {
        let chain = [own.cert.clone(), padding].concat();
        let shown = Arc::new(SingleCertAndKey::from(CertifiedKey::new(chain, own.key.clone())));
        let (mut dial, mut accept) = ((*node.dial).clone(), (*node.accept).clone());
        (dial.client_auth_cert_resolver, accept.cert_resolver) = (shown.clone(), shown);
        let stranger = NodeTls { dial: dial.into(), accept: accept.into(), ..node.clone() };
        for refusal in [shake_hands(&stranger, &node), shake_hands(&node, &stranger)] {
            assert!(refusal.unwrap_err().to_string().contains("a chain may have"));
        }
    }
}

#[test]
fn of_the_nodes_on_one_host_only_coordinators_pass_for_one_whatever_their_names() {
    let dir = tempfile::tempdir().unwrap();
    let keys = Keys(dir.path().join("keys"));
    let authority = issue(&topology(), &keys, None).unwrap().authority;
    let verifier = tls::coordinator_verifier(&authority).unwrap();
    let passes = |(node, host): (&str, &str)| {
        let leaf = CertificateDer::from_pem_file(keys.certificate(node)).unwrap();
        let now = rustls::pki_types::UnixTime::now();
        verifier.verify_server_cert(&leaf, &[], &host.try_into().unwrap(), &[], now).is_ok()
    };
    assert_eq!([("c0", "host"), ("s0", "host"), ("c0", "other")].map(passes), [true, false, false]);
}

#[test]
fn clients_are_given_the_authority_of_an_added_hosts_coordinator_and_not_that_of_its_spare() {
    let dir = tempfile::tempdir().unwrap();
    let (keys, mut file) = (Keys(dir.path().join("keys")), topology().file().clone());
    let nodes =
        ["c3", "spare"].map(|name| NodeEntry { name: name.into(), ..file.nodes[0].clone() });
    file.spare_coordinators.push("c3".into());
    added::issue_for_added(&file, &nodes, &keys, added::Signer::NewAuthority).unwrap();
    let made = nodes.map(|it| fs::read_to_string(keys.authority_of(&it.name)).unwrap());
    let parts = [authorities::for_clients, authorities::of_stores].map(|it| it(&made.concat()));
    assert_eq!(parts, made);
    assert!(NodeTls::load(&parts[0], "test", "spare", &keys).is_err());
}
