//! Salvages of shards that have lost confirmed turns.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::Status;
use kenvat_client::audit::list_ledgers;
use kenvat_client::interface::{Amount, LedgerOptions, Outcome, Supply, Terms};
use kenvat_client::objects::{Code, Mint, Purse, SpawnOptions};
use kenvat_modules::SDK_FIXTURE;

use super::*;
use crate::fixture::{ProcessGuard, create_account, find_disjoint_shard, open_administration, wait_until};

/// It was built with the SDK of 0.1.0, which ignores `id_epoch`.
const RELEASED_FIXTURE: &[u8] = include_bytes!("../../../../modules/tests/released/sdk-fixture-0.1.0.wasm");

/// A home places its ledgers on the shards in rotation.
async fn create_ledger_on_shard(home: &Home, shard: ShardId) -> Result<Mint> {
    loop {
        let mint = home.create_ledger(&LedgerOptions::new("coin", Supply::Units(1000))).await?.root;
        if mint.0.vat().shard() == shard {
            return Ok(mint);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn shard_that_has_lost_turns_stops_and_is_salvaged_only_with_force() -> Result<()> {
    let (fixture, shard, node_indexes) = start_with_remote_shard().await?;
    let counter = spawn_counter(&fixture, Some(shard)).await?;
    let counter_token = fixture.home.create_token(&counter, None).await?;
    assert_eq!(add_to_counter(&fixture, 1).await?, 1);
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &node_indexes)?;
    for expected_count in [11, 21, 31] {
        assert_eq!(add_to_counter(&fixture, 10).await?, expected_count);
    }
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;
    restart_all_nodes(&fixture)?;
    fixture.wait_for_status_text(&format!("Shard {shard} has lost committed state, and does not serve")).await?;
    fixture.build_admin_command("status").assert_fails_with("`kenvat backup salvage`");
    assert_eq!(fixture.get_shard_health()?[shard.0 as usize].condition, "unavailable");
    // A session on the shard itself needs no channel.
    let session = tokio::time::timeout(Duration::from_secs(2), fixture.client.open_session(&counter_token)).await;
    assert!(session.is_err(), "the shard serves its old state");
    let _waiting_call = counter.call_typed::<u64>("add", &(100u64,));
    // The session's calls are admitted in order.
    with_timeout(fixture.home.get_reference("counter")).await??;

    collect_all_nodes(&fixture)?;
    build_salvage_command(&fixture, "").assert_fails_with("add --force; a lost turn may run again and pay twice");
    assert!(!fixture.cluster.directory().join("salvaged").exists());
    let report = build_salvage_command(&fixture, "--force").get_json()?;
    let expected_loss = json!({
        "is_missing": false, "is_forked": false, "has_stopped": true, "lost_count": 3, "forgotten_count": 3,
        "peers": [fixture.home.0.vat().shard()],
    });
    assert_eq!(report["damaged_shards"], json!({ shard.to_string(): expected_loss }));
    build_command(fixture.cluster.directory(), "backup verify salvaged").assert_prints("It is a forced salvage");
    let (restored, _) = restore_salvage(&fixture).await?;
    wait_until(async || Ok(add_to_counter(&restored, 0).await? != 1)).await?;
    assert_eq!(add_to_counter(&restored, 0).await?, 101, "the waiting call runs once, and the lost ones stay lost");
    kill_all_nodes(&restored)?;
    restart_all_nodes(&restored)?;
    assert_eq!(add_to_counter(&restored, 1).await?, 102);
    restored.wait_until_healthy()?;
    restored.build_admin_command("backup create after").assert_prints("Wrote backup");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn call_that_has_reused_the_number_of_a_forgotten_one_is_delivered() -> Result<()> {
    let (fixture, shard, remote_indexes) = start_with_remote_shard().await?;
    let home_indexes = Vec::from_iter((0..6).filter(|node_index| !remote_indexes.contains(node_index)));
    spawn_counter(&fixture, Some(shard)).await?;
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &home_indexes)?;
    for _ in 0..20 {
        add_to_counter(&fixture, 1).await?;
    }
    roll_back_nodes(&fixture, &home_indexes)?;
    // The shard of the home serves until that of the counter, which keeps one replica, can show it the loss.
    let home_shard = fixture.home.0.vat().shard().0 as usize;
    home_indexes
        .iter()
        .chain(&remote_indexes[..1])
        .try_for_each(|&node_index| fixture.cluster.restart_node(node_index))?;
    wait_until(async || Ok(fixture.get_shard_health().is_ok_and(|shards| shards[home_shard].leader.is_some()))).await?;
    let home = Home(with_timeout(fixture.client.open_session(&fixture.token)).await??.root());
    let _waiting_call = home.get_reference("counter").await?.call_typed::<u64>("add", &(100u64,));
    // The session's calls are admitted in order.
    home.get_reference("counter").await?;

    let (restored, _) = force_salvage(&fixture).await?;
    wait_until(async || Ok(add_to_counter(&restored, 0).await? != 20)).await?;
    assert_eq!(add_to_counter(&restored, 0).await?, 120);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn ledger_discards_the_payouts_whose_holds_were_lost_and_ends_new_offers() -> Result<()> {
    reconcile_lost_holds(true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reconcile_ends_the_alarm_of_payouts_that_another_shard_than_the_home_has_discarded() -> Result<()> {
    reconcile_lost_holds(false).await
}

/// The holds are in the treasury if `is_on_home`, and otherwise in a purse on another shard.
async fn reconcile_lost_holds(is_on_home: bool) -> Result<()> {
    let (fixture, shard, node_indexes) = start_with_remote_shard().await?;
    let agent = fixture.spawn_vat(SDK_FIXTURE, Some(fixture.home.0.vat().shard())).await?;
    let home_shard = if is_on_home { shard } else { fixture.home.0.vat().shard() };
    let mut purse = create_ledger_on_shard(&fixture.home, home_shard).await?.get_treasury().await?;
    if !is_on_home {
        let placement = std::collections::BTreeMap::from([("spread", shard.0 - 1)]);
        purse = purse.0.call_typed("withdraw", &(1000u64, placement)).await?;
        wait_for_acknowledgments().await;
    }
    let purse_id = purse.get_id().await?;
    fixture.home.set_reference("agent", &agent).await?;
    fixture.home.set_reference("purse", &purse.0).await?;
    save_data_copies(&fixture, &node_indexes)?;
    for offer_key in 0..3 {
        drop(purse.make_offer(offer_key, &agent, &purse, &Terms::new(1, 1).with_timeout(OFFER_TIMEOUT)));
        with_timeout(purse.inspect_offer(offer_key)).await??;
    }
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;

    let (restored, _) = force_salvage(&fixture).await?;
    let (agent, purse) =
        (restored.home.get_reference("agent").await?, Purse(restored.home.get_reference("purse").await?));
    restored.wait_for_status_text("has discarded 3 payouts").await?;
    for offer_key in 100..105 {
        let terms = Terms::new(1, 1).with_timeout(Duration::from_millis(100));
        assert_eq!(
            with_timeout(purse.make_offer(offer_key, &agent, &purse, &terms)).await??.outcome,
            Outcome::Refunded
        );
    }
    assert_eq!(purse.get_balance().await?, Amount::Units(1000));
    restored.build_admin_command("audit").capture_output(true)?;
    let mut command = restored.build_admin_command("cluster reconcile --yes");
    command.env("KENVAT_TOKEN", restored.token.expose_secret()).assert_fails_with("does not permit this request");
    restored.build_admin_command("cluster reconcile").assert_prints("discarded");
    restored.build_admin_command("status").assert_fails_with("`kenvat cluster reconcile --yes`");
    let payout = restored.build_admin_command("cluster reconcile --yes").get_json()?["discarded_payouts"][2].take();
    assert_eq!([&payout["method"], &payout["holds"]], [&json!("refund"), &json!([[purse_id, 2]])]);
    restored.wait_until_healthy().map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_freezes_the_ledger_in_which_a_lost_debit_has_created_units() -> Result<()> {
    let (fixture, shard, node_indexes) = start_with_remote_shard().await?;
    let mut purses = Vec::new();
    for name in ["changed", "idle"] {
        let options = LedgerOptions::new(name, Supply::Units(1000)).with_partition_count(12);
        let treasury = fixture.home.create_ledger(&options).await?.root.get_treasury().await?;
        let withdraw = |partition: u32| treasury.0.call_typed::<Purse>("withdraw", &(50u64, partition));
        purses.push(try_join_all((0..12).map(withdraw)).await?);
        fixture.home.set_reference(name, &treasury.0).await?;
    }
    let entry = list_ledgers(&open_administration(&fixture.cluster, &fixture.client).await?).await?.remove(0);
    let find_purse = |shard| {
        let partition = entry.list_vats().position(|vat| vat.shard() == shard);
        partition.map(|partition| &purses[0][partition]).context("every shard has a partition")
    };
    let (source, destination) = (find_purse(shard)?, find_purse(fixture.home.0.vat().shard())?);
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &node_indexes)?;
    source.transfer(destination, &Amount::Units(7), None).await?;
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;

    let (restored, output) = force_salvage(&fixture).await?;
    let ledger = source.0.vat().get_ledger_vat();
    assert_eq!(
        [&output["ledgers"]["frozen_ledgers"], &output["ledgers"]["balanced_count"]],
        [&json!([ledger]), &json!(1)]
    );
    let withdraw = async |name| Purse(restored.home.get_reference(name).await?).withdraw(&Amount::Units(1)).await;
    assert_eq!(withdraw("changed").await.err().and_then(|error| error.status()), Some(Status::Forbidden));
    withdraw("idle").await?;
    restored.build_admin_command("audit").assert_fails_with("1 ledgers are unbalanced");

    // A repetition neither resets partitions, which would abandon the calls in progress, nor freezes a ledger again.
    open_administration(&restored.cluster, &restored.client).await?.set_ledger_frozen(ledger.0, false).await?;
    assert_eq!(
        build_restore_command(&fixture, &restored.cluster).get_json()?["ledgers"]["balanced_count"],
        json!(null)
    );
    withdraw("changed").await?;
    restored.wait_until_healthy()?;
    drop(restored);

    let build = |arguments: &str| build_command(fixture.cluster.directory(), arguments);
    let log_path = fixture.cluster.directory().join("dev.log");
    let mut command = build("dev --port 0 --json --restore-from salvaged --keep-tokens");
    let mut process = ProcessGuard(command.stdout(Stdio::piped()).stderr(std::fs::File::create(&log_path)?).spawn()?);
    BufReader::new(process.0.stdout.as_mut().context("no pipe")?).read_line(&mut String::new())?;
    let log = std::fs::read_to_string(log_path)?;
    assert!(log.contains("have lost confirmed turns") && log.contains(&format!("ledgers {ledger}.")), "{log}");
    build("call changed withdraw 1").env("KENVAT_TOKEN", fixture.token.expose_secret()).assert_fails_with("frozen");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_names_the_lost_ledgers_and_freezes_those_that_have_lost_purses_until_all_are_unfrozen() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    // Homes are placed in rotation, and a purse is on the shard of its owner.
    let mut name = String::new();
    let holder = loop {
        name.push('a');
        let (home, _) = create_account(&fixture.cluster, &fixture.client, &name).await?;
        if home.0.vat().shard() == shard {
            break home;
        }
    };
    let mut treasuries = Vec::new();
    for name in ["gold", "silver"] {
        let mint = create_ledger_on_shard(&fixture.home, fixture.home.0.vat().shard()).await?;
        fixture.home.publish(name, &mint.get_ledger().await?.0).await?;
        let treasury = mint.get_treasury().await?;
        fixture.home.set_reference(name, &treasury.0).await?;
        treasuries.push((name, treasury));
    }
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &node_indexes)?;
    for (name, treasury) in &treasuries {
        let purse: Reference =
            holder.lookup(&format!("tester/{name}")).await?.call_typed("create_purse", &(None::<u32>,)).await?;
        let path = holder.publish(name, &purse).await?;
        treasury.transfer(&Purse(fixture.home.lookup(&path).await?), &Amount::Units(7), None).await?;
    }
    // The rotation places one ledger on each shard.
    let (shards, mut expected_ledgers) = (fixture.wait_until_healthy()?, Vec::new());
    for _ in 0..12 {
        let vat = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(9))).await?.root.0.vat();
        let is_lost = shards[vat.shard().0 as usize].list_nodes().iter().all(|node| node_indexes.contains(node));
        expected_ledgers.extend(is_lost.then_some(vat));
    }
    expected_ledgers.sort();
    assert!(expected_ledgers.len() > 1, "{expected_ledgers:?}");
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;

    let (restored, output) = force_salvage(&fixture).await?;
    assert_eq!(output["ledgers"]["lost_ledgers"], json!(expected_ledgers));
    assert_eq!(output["ledgers"]["frozen_ledgers"], json!([treasuries[0].1.0.vat(), treasuries[1].1.0.vat()]));
    let withdraw = async |name| Purse(restored.home.get_reference(name).await?).withdraw(&Amount::Units(1)).await;
    for name in ["gold", "silver"] {
        assert_eq!(withdraw(name).await.err().and_then(|error| error.status()), Some(Status::Forbidden));
    }
    restored.build_admin_command("ledger unfreeze --all").assert_prints("has the operator's freeze");
    for name in ["gold", "silver"] {
        withdraw(name).await?;
    }
    restored.wait_until_healthy().map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn root_shard_lists_its_lost_accounts_and_ledgers_again_before_it_creates_an_account() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, _) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    let root_indexes = fixture.wait_until_healthy()?[ShardId::ROOT.0 as usize].list_nodes();
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &root_indexes)?;
    // Homes are placed in rotation.
    let (mut name, mut old_homes) = (String::new(), Vec::new());
    let home = loop {
        name.push('a');
        let (home, _) = create_account(&fixture.cluster, &fixture.client, &name).await?;
        old_homes.push(home.0.vat());
        if home.0.vat().shard() == shard {
            break home;
        }
    };
    let mint = create_ledger_on_shard(&home, shard).await?;
    home.publish("coin", &mint.0).await?;
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &root_indexes)?;
    collect_all_nodes(&fixture)?;
    build_salvage_command(&fixture, "--force").capture_output(true)?;

    // This is a `kenvat restore` that is interrupted before it reconciles the ledgers.
    let cluster = start_empty_cluster(&fixture)?;
    let (client, token) = (connect_client(&cluster)?, fixture.token);
    let operator =
        kenvat_client::Operator { client: client.clone(), token: cluster.admin_profile().token.context("no token")? };
    let store = kenvat_backup::BackupStore::open(&fixture.cluster.directory().join("salvaged").display().to_string())?;
    kenvat_backup::restore_backup(&operator, &store, kenvat_backup::TokenPolicy::Keep, &Default::default()).await?;
    let restored = Fixture { home: Home(client.open_session(&token).await?.root()), cluster, client, token };
    restored.wait_for_status_text("The ledgers are not reconciled yet").await?;
    restored.build_admin_command("audit").assert_fails_with("the audit is incomplete");
    restored.build_admin_command("account create bob --output-profile bob.toml").assert_fails_with("cluster reconcile");

    restored.build_admin_command("cluster reconcile").assert_prints("ledgers are balanced");
    let audit = restored.build_admin_command("audit").get_json()?;
    assert!(audit["ledgers"].as_array().is_some_and(|rows| rows.iter().any(|row| row["vat"] == mint.0.vat().0)));
    assert_eq!(restored.home.lookup(&format!("{name}/coin")).await?.vat(), mint.0.vat());
    assert!(!old_homes.contains(&create_account(&restored.cluster, &restored.client, "bob").await?.0.0.vat()));
    restored.wait_until_healthy().map(drop)
}

/// Returns whether the reference to a lost object reaches a new one, once the operator has resumed its suspended contract.
async fn lose_object_and_vat() -> Result<bool> {
    let (fixture, shard, node_indexes) = start_with_remote_shard().await?;
    let spawn_old_vat = async |shard: ShardId| {
        let options = SpawnOptions {
            shard: Some(shard.0),
            arguments: Some(&(0u64,)),
            ..SpawnOptions::new(Code::Inline(RELEASED_FIXTURE))
        };
        fixture.home.spawn(options).await.map(|vat| vat.root)
    };
    let (old_vat, new_vat) = (spawn_old_vat(shard).await?, fixture.spawn_vat(COUNTER, Some(shard)).await?);
    let intact_vat = spawn_old_vat(fixture.home.0.vat().shard()).await?;
    for (name, vat) in [("old", &old_vat), ("counter", &new_vat), ("intact", &intact_vat)] {
        fixture.home.set_reference(name, vat).await?;
    }
    save_data_copies(&fixture, &node_indexes)?;
    fixture.home.set_reference("lost-cell", &old_vat.call_typed::<Reference>("create_cell", &(1u64,)).await?).await?;
    let lost_vat = fixture.spawn_vat(COUNTER, Some(shard)).await?.vat();
    roll_back_nodes(&fixture, &node_indexes)?;

    let (restored, output) = force_salvage(&fixture).await?;
    assert_eq!(output["loss"], json!({ "damaged_shards": [shard], "suspended_vats": [old_vat.vat()] }));
    let call_vat = async |name, method| restored.home.get_reference(name).await?.call_json(method, &json!([1])).await;
    for (name, method) in [("old", "create_cell"), ("lost-cell", "add")] {
        assert_eq!(call_vat(name, method).await.err().and_then(|error| error.status()), Some(Status::VatSuspended));
    }
    call_vat("intact", "create_cell").await?;
    assert_eq!(add_to_counter(&restored, 1).await?, 1);
    assert!(restored.spawn_vat(COUNTER, Some(shard)).await?.vat() > lost_vat);
    restored.build_admin_command(&format!("vat resume {}", old_vat.vat())).capture_output(true)?;
    call_vat("old", "create_cell").await?;
    Ok(call_vat("lost-cell", "add").await.is_ok())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reference_to_a_lost_object_or_vat_reaches_no_new_one() -> Result<()> {
    lose_object_and_vat().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "a new object has the id of a lost one")]
async fn known_issue_resumed_old_contract_gives_no_new_object_the_id_of_a_lost_one() {
    assert!(!lose_object_and_vat().await.unwrap(), "a new object has the id of a lost one");
}

/// Returns the sum of two purses with 1,000 units, after the shard of the first has lost a transfer to the second.
async fn sum_balances_after_a_lost_debit() -> Result<u64> {
    let (fixture, shard, node_indexes) = start_with_remote_shard().await?;
    let source = create_ledger_on_shard(&fixture.home, shard).await?.get_treasury().await?;
    let destination = source.get_ledger().await?.0.call_typed::<Purse>("create_purse", &(None::<u32>,)).await?;
    fixture.home.set_reference("source", &source.0).await?;
    fixture.home.set_reference("destination", &destination.0).await?;
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &node_indexes)?;
    source.transfer(&destination, &Amount::Units(7), None).await?;
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;
    let (restored, _) = force_salvage(&fixture).await?;
    let mut total = 0;
    for name in ["source", "destination"] {
        total += call_method(&restored.home.get_reference(name).await?, "get_balance", json!([]))
            .await?
            .as_u64()
            .context("no count")?;
    }
    Ok(total)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the purses hold 1007 of 1000 units")]
async fn known_issue_forced_salvage_creates_no_units() {
    let total = sum_balances_after_a_lost_debit().await.unwrap();
    assert!(total == 1000, "the purses hold {total} of 1000 units");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn shard_without_any_replica_continues_empty_and_stops_no_other() -> Result<()> {
    let (fixture, shard, node_indexes) = start_with_remote_shard().await?;
    fixture.home.set_reference("lost", &fixture.spawn_vat(COUNTER, Some(shard)).await?).await?;
    spawn_counter(&fixture, Some(fixture.home.0.vat().shard())).await?;
    add_to_counter(&fixture, 5).await?;
    wait_for_acknowledgments().await;
    kill_all_nodes(&fixture)?;
    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.wipe_node(node_index))?;
    collect_all_nodes(&fixture)?;
    let lost_nodes = format_lost_nodes(&fixture, &node_indexes);
    build_salvage_command(&fixture, &lost_nodes).assert_fails_with("no replica");
    build_salvage_command(&fixture, &format!("{lost_nodes} --force")).assert_prints("12 shards");

    let (restored, _) = restore_salvage(&fixture).await?;
    assert_eq!(add_to_counter(&restored, 1).await?, 6);
    let lost_counter = restored.home.get_reference("lost").await?;
    let result = with_timeout(lost_counter.call_typed::<u64>("add", &(1u64,))).await?;
    assert_eq!(result.err().and_then(|error| error.status()), Some(Status::VatDeleted));
    assert_eq!(call_method(&restored.spawn_vat(COUNTER, Some(shard)).await?, "add", json!([1])).await?, 1);
    restored.wait_until_healthy().map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lost_root_shard_lists_the_accounts_of_the_other_shards_again() -> Result<()> {
    let mut fixture = Fixture::start(6).await?;
    let (shard, _) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    let root_indexes = fixture.wait_until_healthy()?[ShardId::ROOT.0 as usize].list_nodes();
    // Homes are placed in rotation.
    let mut name = "tester".to_owned();
    while fixture.home.0.vat().shard() != shard {
        name.push('a');
        (fixture.home, fixture.token) = create_account(&fixture.cluster, &fixture.client, &name).await?;
    }
    kill_all_nodes(&fixture)?;
    root_indexes.iter().try_for_each(|&node_index| fixture.cluster.wipe_node(node_index))?;
    collect_all_nodes(&fixture)?;
    let flags = format_lost_nodes(&fixture, &root_indexes) + " --force";
    build_salvage_command(&fixture, &flags).assert_prints("no replica");

    let (restored, _) = restore_salvage(&fixture).await?;
    restored.build_admin_command(&format!("account usage {name}")).capture_output(true)?;
    let creation = format!("account create {name} --output-profile new.toml");
    restored.build_admin_command(&creation).assert_fails_with("already named");
    restored.wait_until_healthy().map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn operator_chooses_the_side_of_a_fork() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, directory) = (&fixture.cluster, fixture.cluster.directory());
    spawn_counter(&fixture, None).await?;
    let add_in_new_session = async |amount: u64| {
        let home = Home(with_timeout(fixture.client.open_session(&fixture.token)).await??.root());
        call_method(&home.get_reference("counter").await?, "add", json!([amount])).await
    };
    cluster.stop_nodes(0..3)?;
    save_data_copies(&fixture, &[0, 1, 2])?;
    restart_all_nodes(&fixture)?;
    assert_eq!(add_in_new_session(5).await?, 5);
    cluster.stop_nodes(0..3)?;
    restart_all_nodes(&fixture)?;
    fixture.wait_until_healthy()?;
    kill_all_nodes(&fixture)?;
    let old_copy = build_collect_command(&fixture, [1]).get_json()?["copies"][0]["name"].take();
    let old_copy = old_copy.as_str().context("the copy has no name")?;
    roll_back_nodes(&fixture, &[0, 1, 2])?;
    restart_all_nodes(&fixture)?;
    assert_eq!(add_in_new_session(100).await?, 100);
    // Two replicas suffice for a commit, but `--prefer 1` needs the second history on node 1.
    fixture.wait_until_healthy()?;
    collect_all_nodes(&fixture)?;

    build_salvage_command(&fixture, "--force").assert_fails_with("these shards have two histories");
    build_salvage_command(&fixture, &format!("--force --prefer {old_copy},1")).assert_fails_with(old_copy);
    build_salvage_command(&fixture, "--force --prefer 9").assert_fails_with("--prefer 9 names no copy");
    for (preference, expected_count) in [(old_copy, 5), ("1", 100)] {
        build_salvage_command(&fixture, &format!("--prefer {preference}")).assert_fails_with("add --force");
        build_salvage_command(&fixture, &format!("--prefer {preference} --force")).assert_prints("fork");
        assert_eq!(add_to_counter(&restore_salvage(&fixture).await?.0, 0).await?, expected_count);
        std::fs::remove_dir_all(directory.join("salvaged"))?;
    }
    Ok(())
}
