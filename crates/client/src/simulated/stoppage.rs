//! An overload must end with its cause: soon after a stoppage, a load that was carried must be carried again.
//!
//! `journal/the-client-in-the-simulator.md` says how the scenes were chosen, and with which changes each passes.

use std::time::Duration;

use ledgerline_sim::{ms, us};

use super::sale::{Sale, Scene, Seen};

const STOPPAGE: Duration = Duration::from_millis(5_500);
const RECOVERY: Duration = Duration::from_secs(5);
const WATCH: Duration = Duration::from_secs(10);

/// Of a disk that is the limit. With no fault, buyers begin to give up between 660 and 680 a second.
const CAPACITY: u64 = 660;
const NEARLY_FULL: Scene =
    Scene { buyers: CAPACITY * 85 / 100, others: 0, shards: 2, syncs: 5_000, write: us(1_200) };
/// The disk and the two applications of `testing/defects/slow-commits-keep-all-groups-open.py`.
const TWO_APPLICATIONS: Scene =
    Scene { buyers: 1_100, others: 150, shards: 6, syncs: 4_000, write: Duration::ZERO };

fn shortfalls(seen: &Seen, usual_groups: usize) -> Vec<&'static str> {
    let demands = [
        (seen.groups <= usual_groups, "more groups stay in use"),
        (seen.gave_up == 0, "buyers give up"),
        (100 * seen.sold >= 95 * seen.came, "the load is not carried"),
    ];
    demands.into_iter().filter(|(is_met, _)| !is_met).map(|(_, shortfall)| shortfall).collect()
}

async fn is_carried(scene: Scene, stoppage: Option<Duration>) {
    let mut sale = Sale::begin(scene).await;
    let before = sale.watch(ms(3_000)).await;
    println!("before: {before}");
    assert!(shortfalls(&before, 2).is_empty(), "the scene is too much from the start: {before}");
    if let Some(stoppage) = stoppage {
        sale.stop_for(stoppage).await;
        sale.run_for(RECOVERY).await;
    }
    let after = sale.watch(WATCH).await;
    println!("after: {after}");
    let shortfalls = shortfalls(&after, before.groups);
    assert!(shortfalls.is_empty(), "{}: {after}", shortfalls.join(", and "));
}

#[tokio::test(start_paused = true)]
async fn a_load_of_85_percent_is_carried_with_no_stoppage() {
    is_carried(NEARLY_FULL, None).await;
}

#[tokio::test(start_paused = true)]
async fn a_load_of_85_percent_is_carried_again_after_a_stoppage() {
    is_carried(NEARLY_FULL, Some(STOPPAGE)).await;
}

#[tokio::test(start_paused = true)]
async fn two_applications_are_carried_with_no_stoppage() {
    is_carried(TWO_APPLICATIONS, None).await;
}

#[tokio::test(start_paused = true)]
async fn two_applications_are_carried_again_after_a_stoppage() {
    is_carried(TWO_APPLICATIONS, Some(STOPPAGE)).await;
}

/// The surge leaves more buyers than can ever be served. Each commit that is not made, or not heard of, is one more who gives up.
#[tokio::test(start_paused = true)]
async fn after_a_long_surge_no_more_give_up_than_the_cluster_has_no_room_for() {
    let mut sale = Sale::begin(Scene { buyers: CAPACITY * 2 / 3, ..NEARLY_FULL }).await;
    sale.surge_for(ms(12_000)).await;
    let after = sale.watch(RECOVERY).await;
    println!("after: {after}");
    assert!(100 * after.sold as u64 >= 90 * CAPACITY * RECOVERY.as_secs(), "{after}");
    assert_eq!(after.gave_up, 0, "{after}");
}
