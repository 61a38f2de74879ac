//! An archive that is intact can be restored, whatever names and sizes its cluster had.

use std::process::Command;

use ledgerline_client::Kv;

use crate::backups::{ledgerline, outcome};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn stores_whose_names_fit_no_certificate_are_restored_with_few_open_files() {
    let cluster = Cluster::launch(Default::default(), |it| it.with_spares(6)?.secure()).await;
    let (file, names) = (cluster.cluster_file(), ["seats", "Seats", "-gifts"]);
    for name in names {
        let add = format!("store add --cluster {{}} -- {name}:kv:1");
        until("a store", async || outcome(&mut ledgerline(&add, &[&file])).is_ok()).await;
        cluster.commit(vec![Kv::new(name).put("gala", "1", name).into()]).await;
    }
    let dir = tempfile::tempdir().unwrap();
    let [place, restored] = ["archive", "restored"].map(|it| dir.path().join(it));
    outcome(&mut ledgerline("backup --cluster {} --to {}", &[&file, &place])).unwrap();
    drop(cluster);

    let mut restore = Command::new("sh");
    restore.args(["-c", r#"ulimit -Sn 16 && exec "$0" restore --from "$1" --dir "$2""#, BINARY]);
    outcome(restore.args([&place, &restored])).unwrap();
    let cluster = Cluster::in_directory(&restored).await;
    for name in names {
        assert_eq!(text(&cluster.get(Kv::new(name).get("gala", "1")).await), Some(name));
    }
}
