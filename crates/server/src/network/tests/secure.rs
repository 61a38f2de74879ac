//! The same networks in TLS, and those who try to join them.

use ledgerline_security::{Keys, issue};

use super::*;

/// What each node of the cluster holds, and the new authority that it is from.
fn certify(file: &ClusterFile) -> ([NodeTls; 3], String) {
    let dir = tempfile::tempdir().unwrap();
    let keys = Keys(dir.path().join("keys"));
    let security = issue(&Topology::new(file.clone()).unwrap(), &keys, None).unwrap();
    let load = |name| NodeTls::load(&security.authority, &file.id, name, &keys).unwrap();
    (["a", "b", "c"].map(load), security.authority)
}

fn end(file: &ClusterFile, me: NodeId, listener: TcpListener, tls: &NodeTls) -> End {
    let mut end = End::new(file, me, listener);
    end.network.tls = Some(tls.clone());
    end
}

#[test]
fn messages_of_every_size_cross_and_a_leaver_is_heard_out() {
    let (file, [a, b, _]) = cluster();
    let ([of_a, of_b, _], _) = certify(&file);
    let (mut a, mut b) = (end(&file, A, a, &of_a), end(&file, B, b, &of_b));
    let texts = [0, 1, 16 << 10, SCRATCH_BYTES, 3, 20 << 20, 5].map(|length| "x".repeat(length));
    for text in &texts {
        a.network.send(B, text);
        b.network.send(A, text);
    }
    run_until([&mut a, &mut b], |[a, b]| a.heard_from(B).len() + b.heard_from(A).len() == 14);
    assert!(a.heard_from(B) == texts && b.heard_from(A) == texts);

    b.network.send(A, &"last".into());
    b.turn();
    drop(b);
    run_until([&mut a], |[a]| a.arrivals.contains(&Arrival::Gone(B)));
    assert_eq!(a.heard_from(B).last(), Some(&"last"));
}

#[test]
fn messages_keep_their_order_whoever_encrypts_them_and_however_full_the_socket_is() {
    let (file, [a, b, _]) = cluster();
    let ([of_a, of_b, _], _) = certify(&file);
    let (mut a, mut b) = (end(&file, A, a, &of_a), end(&file, B, b, &of_b));
    a.network.send(B, &"first".into());
    run_until([&mut a, &mut b], |[_, b]| b.heard_from(A) == ["first"]);
    (a.network.may_use_couriers, b.network.may_use_couriers) = (true, true);
    let lengths = [courier::LEAST_BYTES, 9, 200_000, 100_000, 9, 9, 300_000];
    let text = |(number, length): (usize, &usize)| format!("{number}{}", "x".repeat(*length));
    let texts = Vec::from_iter(lengths.iter().cycle().take(420).enumerate().map(text));
    for (number, text) in texts.iter().enumerate() {
        a.network.send(B, text);
        b.network.send(A, text);
        // The next write often comes before the courier does. And for a while, one end reads nothing.
        a.network.flush(os::monotonic());
        b.network.flush(os::monotonic());
        if number % 3 == 0 {
            a.turn();
            (!(100..250).contains(&number)).then(|| b.turn());
        }
    }
    run_until([&mut a, &mut b], |[a, b]| a.heard_from(B).len() + b.heard_from(A).len() == 841);
    assert!(a.heard_from(B) == texts && b.heard_from(A)[1..] == texts);
    assert!(a.network.couriers.have_worked() && b.network.couriers.have_worked());
}

#[test]
fn only_a_nodes_own_certificate_speaks_or_listens_for_it() {
    let (file, _) = cluster();
    let (([of_a, of_b, of_c], authority), ([_, foreign, _], _)) = (certify(&file), certify(&file));
    let nothing = tls::caller(&authority).unwrap().client_auth_cert_resolver;
    // These trust the real authority, so that it is not they who break off.
    let showing = |shown: Option<&NodeTls>| {
        let (mut dial, mut accept) = ((*of_c.dial).clone(), (*of_c.accept).clone());
        dial.client_auth_cert_resolver =
            shown.map_or(nothing.clone(), |it| it.dial.client_auth_cert_resolver.clone());
        accept.cert_resolver = shown.unwrap_or(&foreign).accept.cert_resolver.clone();
        Some(NodeTls { dial: dial.into(), accept: accept.into(), ..of_c.clone() })
    };
    // It has the right certificate, but has asked for the handshake that takes none.
    let mut by_ticket = showing(Some(&foreign)).unwrap();
    let mut dial = (*of_b.dial).clone();
    dial.alpn_protocols.clone_from(&of_b.dial_with_ticket.alpn_protocols);
    by_ticket.dial = dial.into();
    let impostors = [showing(Some(&of_c)), showing(Some(&foreign)), showing(None), Some(by_ticket)];
    for impostor in impostors.into_iter().chain([None]) {
        for dialler in [A, B] {
            let (mut file, [a, b, _]) = cluster();
            file.nodes[usize::from(dialler.0)].peer = "127.0.0.1:1".into();
            let (mut a, mut b) = (end(&file, A, a, &of_a), End::new(&file, B, b));
            b.network.tls.clone_from(&impostor);
            a.network.send(B, &"secret".into());
            b.network.send(A, &"vote".into());
            run_until([&mut a, &mut b], |[a, _]| a.has_refused());
            b.turn();
            assert!(a.heard_from(B).is_empty() && a.heard_from(C).is_empty());
            assert!(b.heard_from(A).is_empty());
        }
    }
}

#[test]
fn a_caller_without_a_certificate_fails_the_handshake_unless_it_offers_a_ticket() {
    let (file, [a, ..]) = cluster();
    let ([of_a, of_b, _], authority) = certify(&file);
    let mut a = end(&file, A, a, &of_a);
    let mut of_the_web = tls::caller(&authority).unwrap();
    of_the_web.alpn_protocols = vec![b"h2".into()];
    let callers =
        [tls::caller(&authority).unwrap().into(), of_the_web.into(), of_b.dial_with_ticket];
    let is_alerted = callers.map(|config| {
        let name = tls::identity("test", "a").try_into().unwrap();
        let session = rustls::ClientConnection::new(config, name).unwrap();
        let socket = TcpStream::connect(&file.nodes[0].peer).unwrap();
        let caller = std::thread::spawn(|| {
            let mut caller = rustls::StreamOwned::new(session, socket);
            let said = caller.write_all(b"GET / HTTP/1.0\r\n\r\n");
            said.and_then(|()| io::Read::read(&mut caller, &mut [0])).unwrap_err()
        });
        run_until([&mut a], |_| caller.is_finished());
        caller.join().unwrap().to_string().contains("CertificateRequired")
    });
    assert_eq!(is_alerted, [true, true, false]);
}

#[test]
fn idle_strangers_are_bounded_and_keep_no_peer_out() {
    os::raise_open_file_limit();
    let (mut file, [a, b, _]) = cluster();
    file.nodes[1].peer = "127.0.0.1:1".into();
    let ([of_a, of_b, _], _) = certify(&file);
    let (mut a, mut b) = (end(&file, A, a, &of_a), end(&file, B, b, &of_b));
    let stranger = |_| TcpStream::connect(&file.nodes[0].peer).unwrap();
    let _strangers: Vec<_> = (0..accept::STRANGERS + 100).map(stranger).collect();
    b.network.send(A, &"vote".into());
    run_until([&mut a, &mut b], |[a, _]| {
        assert!(a.network.connections.len() <= accept::STRANGERS + 3);
        a.heard_from(B) == ["vote"]
    });
}

#[test]
fn a_handshake_in_crumbs_is_cut_off_long_before_the_library_would() {
    let (file, [a, ..]) = cluster();
    let mut a = end(&file, A, a, &certify(&file).0[0]);
    let mut stranger = TcpStream::connect(&file.nodes[0].peer).unwrap();
    // A greeting that promises 60,000 bytes, with each byte in a record of its own.
    let greeting = [1, 0, 0xea, 0x60].into_iter().chain([0; 5_000]);
    let records = Vec::from_iter(greeting.flat_map(|byte| [0x16, 3, 1, 0, 1, byte]));
    stranger.write_all(&records).unwrap();
    run_until([&mut a], |[a]| a.network.connections.iter().any(|(_, it)| it.peer.is_none()));
    let key = a.network.connections.iter().find(|(_, it)| it.peer.is_none()).unwrap().0;
    a.sleeper.sleep_until(os::monotonic(), |event| a.network.handle_event(event)).unwrap();
    let refusal = a.network.serve(key, &mut Intake::TURN.clone()).unwrap_err();
    assert_eq!(refusal.to_string(), "its handshake is too long");
}

#[test]
fn a_node_that_the_layout_lacks_is_heard_only_with_its_own_ticket() {
    let (mut file, _) = cluster();
    let ([of_a, of_b, of_c], _) = certify(&file);
    let ticket = |giver: &NodeTls, name| giver.ticket_for(&tls::identity("test", name));
    let tickets = [ticket(&of_a, "d"), ticket(&of_a, "e"), ticket(&of_b, "d"), [0; 32]];
    let is_heard = tickets.map(|ticket| {
        let (a, d) = (listener(), listener());
        file.nodes.iter_mut().for_each(|node| node.peer = "127.0.0.1:1".into());
        file.nodes[0].peer = address(&a);
        let spares = vec![NodeEntry { name: "d".into(), peer: address(&d), ..Default::default() }];
        let later = ClusterFile { spares, ..file.clone() };
        let (mut a, mut d) = (end(&file, A, a, &of_a), end(&later, NodeId(3), d, &of_c));
        d.network.peers[A].ticket = Some(ticket);
        d.network.send(A, &"vote".into());
        run_until([&mut a, &mut d], |[a, d]| {
            a.has_refused() && d.arrivals.contains(&Arrival::Gone(A))
        });
        assert!(!a.has_connected && !d.has_connected);
        a.arrivals.iter().any(|it| matches!(it, Arrival::Forgotten(_)))
    });
    assert_eq!(is_heard, [true, false, false, false]);
}

#[test]
fn a_caller_with_new_keys_is_noticed_though_it_breaks_off_first() {
    let (file, [a, b, _]) = cluster();
    let (([of_a, ..], _), ([_, of_b, _], _)) = (certify(&file), certify(&file));
    let (mut a, mut b) = (end(&file, A, a, &of_a), end(&file, B, b, &of_b));
    b.network.send(A, &"hello".into());
    run_until([&mut a, &mut b], |[a, _]| a.arrivals.contains(&Arrival::Stranger));
}

#[test]
fn a_caller_that_asks_for_no_nodes_name_is_not() {
    let (file, [a, ..]) = cluster();
    let mut a = end(&file, A, a, &certify(&file).0[0]);
    let config = tls::caller(&certify(&file).1).unwrap().into();
    let session = rustls::ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
    let socket = TcpStream::connect(&file.nodes[0].peer).unwrap();
    let probe = std::thread::spawn(|| rustls::StreamOwned::new(session, socket).write_all(b"GET"));
    run_until([&mut a], |[a]| probe.is_finished() && a.has_refused());
    a.turn();
    assert!(!a.arrivals.contains(&Arrival::Stranger));
}
