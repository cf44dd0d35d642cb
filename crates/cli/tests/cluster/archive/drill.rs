//! A loaded cluster is archived through outages and a failover, and then loses every directory. The restored cluster is
//! compared with what its client had been told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{try_join, try_join_all};
use kenvat_client::Reference;
use kenvat_client::interface::{Amount, ItemRange, LedgerOptions, Outcome, Supply, Terms};
use kenvat_client::objects::{self, Purse, audit_ledger};
use kenvat_modules::SWAP_AGENT;
use kenvat_protocol::ShardId;
use kenvat_test_market::Ledger;

use super::s3_server::S3Server;
use super::{create_options, get_unix_time_us, open_restored_account, start_empty_cluster, wait_until_archived};
use crate::fixture::{Fixture, RunCommand, build_command, wait_until};

const LOCATION: &str = "s3://bucket/archive";
const ITEM_COUNT: u64 = 1_000_000;
const SWAPS_PER_ROUND: u64 = 8;
/// How far the nodes' cluster time may be from this process's clock.
const MAX_CLOCK_ERROR_US: u64 = 50_000;

/// Swap `n` trades item `n` of one ledger for item `n` of the other, so the purses show each swap's outcome.
#[derive(Clone)]
struct ItemMarket {
    agent: Reference,
    treasuries: Vec<Purse>,
    payee_purses: Vec<Purse>,
    /// By swap, the outcome of its first receipt and the time of that.
    receipts: Arc<Mutex<BTreeMap<u64, (Outcome, u64)>>>,
}

impl ItemMarket {
    async fn create(fixture: &Fixture) -> Result<Self> {
        let (mut treasuries, mut payee_purses) = (Vec::new(), Vec::new());
        for side in 0..2 {
            let options = LedgerOptions::new("items", Supply::Items(ItemRange { first: 0, last: ITEM_COUNT - 1 }));
            let ledger = Ledger::create(&mut &*fixture, &options).await?;
            payee_purses.push(objects::Ledger(ledger.public_facet).create_purse().await?);
            treasuries.push(Purse(ledger.treasury));
            fixture.home.set_reference(&format!("payee-{side}"), &payee_purses[side].0).await?;
        }
        let agent = fixture.spawn_vat(SWAP_AGENT, Some(ShardId(3))).await?;
        Ok(Self { agent, treasuries, payee_purses, receipts: Arc::default() })
    }

    /// The first side of every fourth swap races its deadline.
    async fn make_offer(&self, side: usize, swap_id: u64) -> Result<()> {
        let timeout = Duration::from_millis(if side == 0 && swap_id.is_multiple_of(4) { 1 + swap_id % 7 } else { 200 });
        let item = Amount::from_items([swap_id]);
        let terms = Terms::new(item.clone(), item).with_data(&swap_id).with_timeout(timeout);
        let receipt =
            self.treasuries[side].make_offer(swap_id, &self.agent, &self.payee_purses[1 - side], &terms).await?;
        self.receipts.lock().unwrap().entry(swap_id).or_insert((receipt.outcome, get_unix_time_us()));
        Ok(())
    }

    async fn run_swaps(self) -> Result<()> {
        for swap_ids in (0..).map(|round| round * SWAPS_PER_ROUND..(round + 1) * SWAPS_PER_ROUND) {
            try_join_all(swap_ids.map(|swap_id| try_join(self.make_offer(0, swap_id), self.make_offer(1, swap_id))))
                .await?;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    async fn wait_for_more_swaps(&self) -> Result<()> {
        let expected_count = self.receipts.lock().unwrap().len() + 5 * SWAPS_PER_ROUND as usize;
        wait_until(async || Ok(self.receipts.lock().unwrap().len() >= expected_count)).await
    }
}

/// Returns the items that one side's payee has, once its ledger is balanced and has no open offer.
async fn list_paid_swaps(fixture: &Fixture, side: usize) -> Result<BTreeSet<u64>> {
    let purse = Purse(fixture.home.get_reference(&format!("payee-{side}")).await?);
    let ledger = purse.get_ledger().await?;
    wait_until(async || {
        let report = audit_ledger(&ledger.0).await?;
        assert_eq!(report.purse_total + report.hold_total, u128::from(ITEM_COUNT), "{report:?}");
        Ok(report.hold_count == 0)
    })
    .await?;
    let (mut items, mut cursor) = (BTreeSet::new(), None);
    loop {
        let page = purse.list_items(cursor).await?;
        items.extend(page.entries.iter().flat_map(|range| range.first..=range.last));
        cursor = page.next;
        if cursor.is_none() {
            return Ok(items);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_that_loses_every_directory_is_restored_from_an_s3_server() -> Result<()> {
    let Some(mut server) = S3Server::start().await? else { return Ok(()) };
    let (environment, directory) = (server.create_environment(), tempfile::tempdir()?);
    let fixture = Fixture::start_with_options(create_options(4, &environment)).await?;
    let build = |arguments: &str| {
        let mut command = build_command(directory.path(), arguments);
        command.envs(environment.clone()).env("KENVAT_PROFILE", fixture.cluster.admin_profile_path());
        command
    };
    let market = ItemMarket::create(&fixture).await?;
    let load = tokio::spawn(market.clone().run_swaps());
    build("archive start s3://missing/archive").assert_fails_with("NoSuchBucket");
    build(&format!("archive start {LOCATION}")).env("AWS_SECRET_ACCESS_KEY", "wrong").assert_fails_with("403");
    // These fill the first page of the listing that finds the bases of shard 1.
    let mut upload = server.build_curl_command("bucket/archive/shard-00001/bases/0-note-[1-1001]");
    upload.args(["--request", "PUT", "--data", "", "--parallel", "--parallel-max", "4"]).capture_output(true)?;
    let first_time_us =
        build(&format!("archive start {LOCATION}")).get_json()?["health"]["restorable_time_us"].as_u64();

    // Swaps continue while the store fails, and the archive then catches up without a gap.
    server.kill();
    let errors = [("503 Slow Down", "SlowDown"), ("500 Internal Server Error", "InternalError")];
    let has_alarm = async || Ok(String::from_utf8(build("status").output()?.stdout)?.contains("The archive is behind"));
    server.answer_with_errors(&errors, has_alarm).await?;
    market.wait_for_more_swaps().await?;
    build("archive status").assert_fails_with("have errors");
    server.restart().await?;
    wait_until_archived(&fixture).await?;
    wait_until(async || Ok(build("archive status").output()?.status.success())).await?;

    let agent_leader = fixture.wait_until_healthy()?[3].leader;
    fixture.cluster.kill_node(agent_leader)?;
    market.wait_for_more_swaps().await?;
    let archived_time_us = wait_until_archived(&fixture).await?;
    market.wait_for_more_swaps().await?;
    (0..4).try_for_each(|node_index| fixture.cluster.wipe_node(node_index))?;
    assert!(!load.is_finished(), "{:?}", load.await);
    load.abort();

    let summary = build(&format!("backup verify {LOCATION}")).get_json()?;
    assert_eq!(summary["ranges"].as_array().map(Vec::len), Some(1), "{summary}");
    assert!(summary["ranges"][0]["first_unix_time_s"].as_u64() <= first_time_us.map(|time_us| time_us / 1_000_000));
    let (cluster, mut restore) =
        (start_empty_cluster(LOCATION, &environment)?, build(&format!("restore {LOCATION} --keep-tokens")));
    let summary = restore.env("KENVAT_PROFILE", cluster.admin_profile_path()).get_json()?;
    let restored_time_us = summary["unix_time_s"].as_u64().context("no time")? * 1_000_000;
    assert!(restored_time_us >= archived_time_us, "{summary}");

    let restored = open_restored_account(cluster, fixture.token).await?;
    let paid_swaps = list_paid_swaps(&restored, 0).await?;
    assert_eq!(list_paid_swaps(&restored, 1).await?, paid_swaps, "a swap has paid one side");
    let receipts = market.receipts.lock().unwrap().clone();
    let confirmed =
        Vec::from_iter(receipts.iter().filter(|(_, (_, time_us))| time_us + MAX_CLOCK_ERROR_US < restored_time_us));
    for &(swap_id, &(outcome, _)) in &confirmed {
        assert_eq!(paid_swaps.contains(swap_id), outcome == Outcome::Paid, "swap {swap_id} was {outcome:?}");
    }
    assert!(confirmed.iter().any(|(_, (outcome, _))| *outcome == Outcome::Paid), "no swap was paid");
    Ok(())
}
