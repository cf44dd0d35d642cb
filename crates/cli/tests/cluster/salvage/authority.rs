//! Neither a salvage nor its restore revives a token or a control reference.

use anyhow::Context;
use kenvat_client::objects::{Code, SpawnOptions, hash_secret};
use kenvat_client::{Operator, Status, Token};

use super::*;
use crate::fixture::{create_account, open_administration, wait_until};

async fn rotate_token(fixture: &mut Fixture) -> Result<()> {
    let administration = open_administration(&fixture.cluster, &fixture.client).await?;
    fixture.token = with_timeout(administration.replace_token(fixture.home.0.vat().0)).await??;
    fixture.home = Home(fixture.client.open_session(&fixture.token).await?.root());
    Ok(())
}

async fn get_control_status(fixture: &Fixture, name: &str) -> Result<Option<Status>> {
    let control = fixture.home.get_reference(name).await?;
    Ok(with_timeout(control.call_json("describe", &json!([]))).await?.err().and_then(|error| error.status()))
}

/// Returns the restored cluster once the messages that were in flight in the salvage have arrived.
async fn restore_with_flag(fixture: &Fixture, flag: &str) -> Result<LocalCluster> {
    let cluster = start_empty_cluster(fixture)?;
    let mut command = fixture.build_admin_command(&format!("restore salvaged {flag}"));
    command.env("KENVAT_PROFILE", cluster.admin_profile_path()).capture_output(true)?;
    let operator =
        Operator { client: connect_client(&cluster)?, token: cluster.admin_profile().token.context("no token")? };
    // A message can cause a second one after the status of its receiver was read.
    let mut idle_count = 0;
    wait_until(async || {
        let (_, _, statuses) = operator.get_cluster_status().await?;
        let shards = Vec::from_iter(statuses.iter().flat_map(|status| &status.shards));
        let is_idle = shards.len() == 12 && shards.iter().all(|shard| shard.metrics["outbox_messages"] == 0);
        idle_count = if is_idle { idle_count + 1 } else { 0 };
        Ok(idle_count == 3)
    })
    .await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_revokes_the_tokens_whose_requests_had_not_reached_their_homes() -> Result<()> {
    let fixture = Fixture::start(6).await?;
    let (shard, node_indexes) = find_disjoint_shard(&fixture, ShardId::ROOT)?;
    // Homes are placed in rotation, so the next one is on `shard` again after these.
    let mut homes = Vec::new();
    while homes.len() < 24 || homes.last().is_some_and(|home: &Home| home.0.vat().shard().0 % 12 + 1 != shard.0) {
        homes.push(create_account(&fixture.cluster, &fixture.client, &format!("user-{}", homes.len())).await?.0);
    }
    let find_homes = |shard| Vec::from_iter(homes.iter().filter(|home| home.0.vat().shard() == shard));
    let (remote_homes, root_home) = (find_homes(shard), find_homes(ShardId::ROOT)[0]);
    remote_homes[0].publish("home", &remote_homes[0].0).await?;
    let exporting_home = root_home.lookup(&format!("{}/home", remote_homes[0].get_account().await?.name)).await?;
    let administration = open_administration(&fixture.cluster, &fixture.client).await?;

    node_indexes.iter().try_for_each(|&node_index| fixture.cluster.kill_node(node_index))?;
    let tokens = [1, 2, 3].map(|byte| Token { shard, secret: [byte; 32] });
    let hashes = tokens.map(|token| hash_secret(&token.secret));
    let _calls = [
        exporting_home.call_typed::<()>("export_token", &(&exporting_home, &hashes[0])),
        administration.0.call_typed::<()>("rotate_token", &(remote_homes[1].0.vat().0, &hashes[1])),
        administration.0.call_typed::<()>("create_account", &("late", &hashes[2])),
    ];
    // A session's calls are admitted in order.
    root_home.get_account().await?;
    call_method(&administration.0, "list_accounts", json!([])).await?;
    collect_all_nodes(&fixture)?;
    build_salvage_command(&fixture, "").capture_output(true)?;

    for (flag, is_kept) in [("--keep-tokens", true), ("--revoke-tokens", false)] {
        let cluster = restore_with_flag(&fixture, flag).await?;
        let (client, mut validities) = (connect_client(&cluster)?, Vec::new());
        for token in &tokens {
            validities.push(client.open_session(token).await.is_ok());
        }
        assert_eq!(validities, [is_kept; 3], "{flag}");

        let administration = open_administration(&cluster, &client).await?;
        let account = call_method(&administration.0, "find_account", json!(["late"])).await?["account"].take();
        let token = administration.replace_token(account.as_u64().context("the account exists")?).await?;
        for home in [Home(client.open_session(&token).await?.root()), create_account(&cluster, &client, "new").await?.0]
        {
            client.open_session(&home.create_token(&home.0, None).await?).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn shard_that_has_lost_a_rotation_revives_no_control_reference() -> Result<()> {
    let (mut fixture, shard, node_indexes) = start_with_remote_shard().await?;
    let options = SpawnOptions { shard: Some(shard.0), ..SpawnOptions::new(Code::Inline(COUNTER)) };
    let vat = fixture.home.spawn(options).await?.root.vat().0;
    let save_control = async |fixture: &Fixture, name| {
        let control: Reference = fixture.home.0.call_typed("recover_control", &(vat,)).await?;
        anyhow::Ok(fixture.home.set_reference(name, &control).await?)
    };
    save_control(&fixture, "before").await?;
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &node_indexes)?;
    rotate_token(&mut fixture).await?;
    save_control(&fixture, "after").await?;
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &node_indexes)?;

    let (mut restored, _) = force_salvage(&fixture).await?;
    assert_eq!(get_control_status(&restored, "before").await?, Some(Status::Retired));
    save_control(&restored, "restored").await?;
    assert_eq!(get_control_status(&restored, "restored").await?, None);
    rotate_token(&mut restored).await?;
    for name in ["before", "after", "restored"] {
        assert_eq!(get_control_status(&restored, name).await?, Some(Status::Retired), "{name}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rotation_ends_the_control_reference_of_a_contract_that_its_home_has_forgotten() -> Result<()> {
    let (fixture, shard, remote_indexes) = start_with_remote_shard().await?;
    let home_indexes = Vec::from_iter((0..6).filter(|node_index| !remote_indexes.contains(node_index)));
    // Homes are placed in rotation.
    let mut name = String::new();
    let (holder, holder_token) = loop {
        name.push('a');
        let (home, token) = create_account(&fixture.cluster, &fixture.client, &name).await?;
        if home.0.vat().shard() == shard {
            break (home, token);
        }
    };
    wait_for_acknowledgments().await;
    save_data_copies(&fixture, &home_indexes)?;
    let options = SpawnOptions { shard: Some(shard.0), ..SpawnOptions::new(Code::Inline(COUNTER)) };
    let control = fixture.home.spawn(options).await?.control;
    fixture.home.publish("control", &control.0).await?;
    holder.set_reference("control", &holder.lookup("tester/control").await?).await?;
    wait_for_acknowledgments().await;
    roll_back_nodes(&fixture, &home_indexes)?;

    let (mut restored, _) = force_salvage(&fixture).await?;
    rotate_token(&mut restored).await?;
    restored.home = Home(restored.client.open_session(&holder_token).await?.root());
    assert_eq!(get_control_status(&restored, "control").await?, Some(Status::Retired));
    Ok(())
}

fn rotate_admin_token(fixture: &Fixture) -> Result<()> {
    fixture.build_admin_command("cluster rotate-admin-token --output-profile new.toml").capture_output(true)?;
    Ok(std::fs::rename(fixture.cluster.directory().join("new.toml"), fixture.cluster.admin_profile_path())?)
}

/// Rolls all disks back, rotates the administrator token, and lets a directory with a newer map from before the rollback
/// return. Returns whether the first node then accepts the first token, and the current one.
async fn return_abandoned_map(is_token_rotated_before: bool) -> Result<[bool; 2]> {
    let fixture = Fixture::start(3).await?;
    let (cluster, first_profile) = (&fixture.cluster, fixture.cluster.admin_profile());
    cluster.stop_nodes(0..3)?;
    save_data_copies(&fixture, &[0, 1, 2])?;
    restart_all_nodes(&fixture)?;
    fixture.wait_until_healthy()?;
    if is_token_rotated_before {
        rotate_admin_token(&fixture)?;
    }
    for shard_count in 7..12 {
        fixture.build_admin_command(&format!("cluster add-shards --total {shard_count}")).capture_output(true)?;
    }
    fixture.wait_until_healthy()?;
    kill_all_nodes(&fixture)?;
    let (directory, abandoned_directory) = (cluster.get_data_directory(2), cluster.directory().join("abandoned"));
    Command::new("cp").arg("-a").args([&directory, &abandoned_directory]).capture_output(true)?;
    roll_back_nodes(&fixture, &[0, 1, 2])?;
    first_profile.save(&cluster.admin_profile_path())?;
    restart_all_nodes(&fixture)?;
    fixture.wait_until_healthy()?;
    rotate_admin_token(&fixture)?;

    cluster.wipe_node(2)?;
    std::fs::rename(abandoned_directory, directory)?;
    cluster.restart_node(2)?;
    // A worker asks for a newer map at the first frame that names it, which precedes the comparison of the logs.
    wait_until(async || Ok(std::fs::read_to_string(cluster.get_log_path(0))?.contains("another history"))).await?;
    wait_for_acknowledgments().await;
    first_profile.save(&cluster.directory().join("first.toml"))?;
    let acceptances = ["first.toml".into(), cluster.admin_profile_path()].map(|path| {
        let mut status = fixture.build_admin_command(&format!("status --json --cluster {}", cluster.addresses()[0]));
        status.env("KENVAT_PROFILE", path).output().is_ok_and(|output| !output.stdout.is_empty())
    });

    // The first two nodes have kept their map, so the fork ends with the returned directory.
    cluster.wipe_node(2)?;
    cluster.restart_node(2)?;
    fixture.wait_until_healthy()?;
    Ok(acceptances)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn returning_directory_revives_no_replaced_admin_token() -> Result<()> {
    assert_eq!(return_abandoned_map(false).await?, [false, true]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn returning_directory_does_not_replace_the_admin_token() -> Result<()> {
    assert_eq!(return_abandoned_map(true).await?, [false, true]);
    Ok(())
}
