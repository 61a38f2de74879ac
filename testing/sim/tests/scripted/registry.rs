//! The catalog's registry, which holds the tokens.

use anyhow::{Result, bail, ensure};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, Registry, Request, RequestId, Response, removals};
use ledgerline_sim::ms;

use crate::{C0, C1, C2, LOST_TRACK, Script};

/// The history knows only clients' calls, so this goes past it.
fn ask(script: &mut Script, request: Request) -> Option<Response> {
    let (id, until) = (RequestId(1 << 40), script.now() + ms(6_000));
    script.cluster.submit(C1, id, request, ms(5_000), ms(0));
    script.cluster.run_until(until)?.1
}

pub fn registry(script: &mut Script) -> Result<Registry> {
    match ask(script, Request::Registry) {
        Some(Response::Registry(registry)) => Ok(registry),
        other => bail!("{other:?}"),
    }
}

pub fn register(script: &mut Script, name: &str, value: Option<&'static str>) -> Result<()> {
    let (name, removals) = (name.into(), removals(&registry(script)?));
    let response =
        ask(script, Request::Register { name, value: value.map(Into::into), removals, by: None });
    ensure!(matches!(response, Some(Response::Done)), "{response:?}");
    Ok(())
}

#[test]
fn a_late_copy_of_a_tokens_creation_does_not_undo_its_revocation() -> Result<()> {
    let mut script = Script::new();
    // The first copy is held up, and the catalog's leader is replaced. A second copy gets through.
    script.cluster.hold = Some(Box::new(|link, message| {
        let Message::Protocol(protocol::Message::Request(_, request, _)) = message else {
            return false;
        };
        link == (C1, C0) && matches!(request, Request::Register { .. })
    }));
    let creation =
        Request::Register { name: "token".into(), value: Some("".into()), removals: 0, by: None };
    script.cluster.submit(C1, RequestId(1 << 40), creation, ms(5_000), ms(0));
    let until = script.now() + ms(100);
    ensure!(script.cluster.run_until(until).is_none(), LOST_TRACK);
    script.cluster.crash(C0);
    script.cluster.hold = None;
    let until = script.now() + ms(5_000);
    let reply = script.cluster.run_until(until);
    ensure!(matches!(reply, Some((_, Some(Response::Done)))), "{reply:?}");
    register(&mut script, "token", None)?;

    script.cluster.start(C0);
    let catalog = script.group_of(C2);
    script.wait(ms(120_000), |sim| {
        ensure!(sim.cluster.replica(C0, catalog).is_some_and(|it| it.serving), "C0 leads");
        Ok(())
    })?;
    script.release();
    script.run_for(ms(100));
    ensure!(!registry(&mut script)?.contains_key("token"), "the revoked token is back");
    register(&mut script, "another", Some(""))?;
    script.finish()
}
