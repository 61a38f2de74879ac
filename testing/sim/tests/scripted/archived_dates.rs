//! A restored commit has the date that it had, or none.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use ledgerline_archive::{Archiver, Source, restore::Instant};
use ledgerline_follow::Replicas;
use ledgerline_model::layout::Layout;
use ledgerline_model::{GroupId, NodeId, Timestamp, Topology};
use ledgerline_protocol::lending::{Borrow, Hold, Lent};
use ledgerline_protocol::{DateQuestion, Request, Response};
use ledgerline_sim::readers::{Shelf, World, at_once};
use ledgerline_sim::{Setup, Shape, ms, unix_ms};

use crate::{LOST_TRACK, Script};

impl Script {
    fn date_of(&mut self, at: Timestamp) -> Result<Option<u64>> {
        match self.answer_to(Request::Date(DateQuestion::DatesOf(vec![at])))? {
            Response::Dates(dates) => Ok(dates[0]),
            other => bail!("{other:?}"),
        }
    }

    /// Returns a sale that is archived as usual, and one from ten seconds after the last mark that the archive has.
    fn archive_a_sale_without_its_date(
        &mut self,
        shelf: &Shelf,
        tells_the_date: bool,
    ) -> Result<[Timestamp; 2]> {
        let early = self.sale_of("1")?;
        self.run_for(ms(3_000));
        self.archive_to(shelf)?;
        let source = WithoutTheCatalog { world: self.tasks().world.clone(), tells_the_date };
        let archive = at_once(shelf.archive())?;
        self.tasks().spawn(async move {
            let archiver = Archiver::new(&source, &archive, true, &|_| ());
            archiver.await.expect("nothing fails").copy_logs_during(std::future::pending()).await
        });
        self.run_for(ms(10_000));
        let late = self.sale_of("2")?;
        self.run_for(ms(2_000));
        self.tasks().kill_all();
        Ok([early, late])
    }
}

/// A cluster whose catalog's log cannot be read.
struct WithoutTheCatalog {
    world: World,
    tells_the_date: bool,
}

impl Replicas for WithoutTheCatalog {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        ensure!(group != Topology::CATALOG, "no answer");
        self.world.borrow(node, group, borrow).await
    }

    async fn sleep(&self, duration: Duration) {
        self.world.sleep(duration).await;
    }
}

impl Source for WithoutTheCatalog {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        self.world.follow(holds).await
    }

    async fn present_second(&self) -> Result<(Option<u64>, Arc<Layout>)> {
        let (second, layout) = self.world.present_second().await?;
        Ok((second.filter(|_| self.tells_the_date), layout))
    }

    fn now(&self) -> Duration {
        self.world.now()
    }
}

#[test]
fn commits_whose_seconds_the_archive_lacks_have_no_date() -> Result<()> {
    for tells_the_date in [false, true] {
        let (mut script, shelf) = Script::with_a_shelf();
        let [early, late] = script.archive_a_sale_without_its_date(&shelf, tells_the_date)?;
        let mut new = script.restored_from(&shelf, Instant::Latest, 1)?;
        let (was, is) = (script.date_of(late)?, new.date_of(late)?);
        ensure!(is.is_none(), "{was:?} became {is:?}");
        ensure!(script.date_of(early)?.is_some(), LOST_TRACK);
        ensure!(new.date_of(early)? == script.date_of(early)?, "an earlier sale is redated");
        let question = Request::Date(DateQuestion::TimestampAt(was.expect(LOST_TRACK)));
        let answer = new.answer_to(question)?;
        ensure!(matches!(answer, Response::Rejected(_)), "its second began at {answer:?}");
        let next = new.sale_of("3")?;
        ensure!(new.date_of(next)? > was, "new sales have no date");
    }
    Ok(())
}

// Known issue: old-segments-are-dated-early
#[test]
#[should_panic(expected = "the restore has dated the sale early")]
fn nor_have_they_if_they_were_archived_before_the_upgrade_was_finished() {
    let setup = Setup::steady(Shape::default()).with_obsolete_version(17);
    let mut script = Script::with(setup);
    let shelf = Shelf::new(script.tasks().world.clone());
    let [_, late] = script.archive_a_sale_without_its_date(&shelf, true).unwrap();
    let mut new = script.restored_from(&shelf, Instant::Latest, 1).unwrap();
    let was = script.date_of(late).unwrap().expect(LOST_TRACK);
    let is = new.date_of(late).unwrap();
    assert!(
        is.is_none_or(|it| it >= was),
        "the restore has dated the sale early: {is:?} for {was}"
    );
}

/// The archiver is killed in the sale's own second, so no later mark shows that its date is settled.
#[test]
fn the_last_second_keeps_its_date_if_the_archiver_has_seen_it() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.run_an_archiver(&shelf);
    let wait = ms(1_050 - unix_ms(script.now()) % 1_000);
    script.run_for(wait);
    let sale = script.sale_of("1")?;
    script.run_for(ms(400));
    script.tasks().kill_all();
    let was = script.date_of(sale)?;
    let is = script.restored_from(&shelf, Instant::At(sale), 1)?.date_of(sale)?;
    ensure!(was.is_some() && is == was, "{was:?} became {is:?}");
    Ok(())
}
