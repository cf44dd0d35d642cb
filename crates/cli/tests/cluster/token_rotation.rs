//! Replacing the administrator token and the join token of a running cluster.

use std::fs;
use std::process::Command;

use anyhow::Result;
use kenvat_client::objects::Home;
use kenvat_client::{Client, ClientOptions};
use kenvat_protocol::ShardId;
use serde_json::json;

use crate::fixture::{
    Fixture, RunCommand, TEST_TIMEOUT, build_command, call_method, open_administration, wait_until, with_timeout,
};
use crate::membership::start_added_node;
use crate::swaps::Market;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replaced_admin_token_loses_its_sessions_and_exports_also_after_restarts() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, directory) = (&fixture.cluster, fixture.cluster.directory());
    let market = Market::create(&fixture).await?;
    let old_administration = open_administration(cluster, &fixture.client).await?.0;
    let exported_token = Home(old_administration.clone()).create_token(&old_administration, None).await?;
    fs::copy(cluster.admin_profile_path(), directory.join("old.toml"))?;
    let stopped_index = fixture.wait_until_healthy()?[ShardId::ROOT.0 as usize].leader;

    let rotate_token = async {
        cluster.kill_node(stopped_index)?;
        let command = "cluster rotate-admin-token --output-profile new.toml";
        fixture.build_account_command(command).assert_fails_with("the token does not permit this request");
        let result = fixture.build_admin_command(command).get_json()?;
        assert_eq!(result["outdated_nodes"], json!([cluster.get_node_id(stopped_index)]));
        fixture.build_admin_command(command).assert_fails_with("new.toml exists");
        Ok(fs::rename(directory.join("new.toml"), cluster.admin_profile_path())?)
    };
    market.run_swaps_during(&fixture, rotate_token).await?;
    call_method(&old_administration, "list_accounts", json!([])).await.expect_err("the session has ended");

    for _ in 0..2 {
        fixture.build_admin_command("account list").assert_prints("tester");
        fixture.build_admin_command("status --profile old.toml").assert_fails_with("does not permit this request");
        fixture.build_admin_command("account list --profile old.toml").assert_fails_with("unknown or revoked");
        assert!(with_timeout(fixture.client.open_session(&exported_token)).await?.is_err());
        (0..3).try_for_each(|node_index| cluster.kill_node(node_index))?;
        (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
        fixture.wait_until_healthy()?;
    }
    market.assert_balances_match_receipts().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replaces_the_join_token_with_two_rolling_restarts_under_load() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let directory = &fixture.cluster.directory().to_owned();
    let build_rotation_command = |token_file: &str| {
        let command = format!("cluster rotate-join-token --join-token-file {token_file} --output-directory new");
        fixture.build_admin_command(&command)
    };
    build_rotation_command("credentials/join-token").assert_prints("new/join-token.transitional");
    build_rotation_command("credentials/join-token").assert_fails_with("exists; choose another --output-directory");
    build_rotation_command("new/join-token.transitional").assert_fails_with("finish that rotation first");
    build_rotation_command("new/join-token").assert_fails_with("cannot verify that the cluster uses new/join-token");
    fs::copy(directory.join("credentials/join-token"), directory.join("old-join-token"))?;

    // This client runs throughout, so it trusts both authorities.
    let mut profile = fixture.cluster.admin_profile();
    profile.ca_certificate += &fs::read_to_string(directory.join("new/ca.pem"))?;
    fixture.client =
        Client::connect_lazily(&profile, ClientOptions { request_timeout: TEST_TIMEOUT, ..ClientOptions::default() })?;
    fixture.home = Home(fixture.client.open_session(&fixture.token).await?.root());
    let (cluster, market) = (&fixture.cluster, Market::create(&fixture).await?);

    let restart_with_token = async |token_file: &str| {
        fs::copy(directory.join(token_file), directory.join("credentials/join-token"))?;
        for node_index in 0..3 {
            cluster.stop_nodes([node_index])?;
            // It joins again, through seeds that still have the earlier token.
            if node_index == 0 {
                cluster.wipe_node(node_index)?;
            }
            cluster.restart_node(node_index)?;
            fixture.wait_until_healthy()?;
            market.assert_swap_is_paid().await?;
        }
        anyhow::Ok(())
    };
    let rotate_token = async {
        restart_with_token("new/join-token.transitional").await?;
        fixture.build_admin_command("status").assert_prints("3 nodes run with a transitional join token");
        // Another TLS library accepts the transitional chain too, with either authority alone.
        for ca_file in ["credentials/ca.pem", "new/ca.pem"] {
            let mut curl = Command::new("curl");
            curl.args(["--silent", "--show-error", "--noproxy", "*", "--cacert", ca_file]).current_dir(directory);
            curl.arg(cluster.get_http_url(0).replace("http:", "https:") + "/healthz").assert_prints("alive");
        }
        fs::copy(directory.join("new/admin.toml"), cluster.admin_profile_path())?;
        restart_with_token("new/join-token").await
    };
    market.run_swaps_during(&fixture, rotate_token).await?;
    market.assert_balances_match_receipts().await?;
    assert_eq!(fixture.build_admin_command("status --wait").get_json()?["problems"], json!([]));

    let seed = cluster.addresses()[0];
    let arguments = format!("node --seed {seed} --address 127.0.0.2:{} --data-directory added", seed.port());
    build_command(directory, &format!("{arguments} --join-token-file old-join-token"))
        .assert_fails_with("the join token does not belong to the cluster");
    let _added_node = start_added_node(&fixture, 0)?;
    fixture.wait_for_status_text("healthy; 4 of 4 nodes are reachable").await?;

    // A member that still has the old token is refused too.
    cluster.stop_nodes([2])?;
    fs::copy(directory.join("old-join-token"), directory.join("credentials/join-token"))?;
    let log_length = fs::read_to_string(cluster.get_log_path(2))?.len();
    cluster.restart_node(2)?;
    wait_until(async || Ok(fs::read_to_string(cluster.get_log_path(2))?[log_length..].contains("certificate"))).await?;
    fixture.wait_for_status_text("3 of 4 nodes are reachable").await
}
