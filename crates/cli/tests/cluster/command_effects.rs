//! Commands with several steps report each effect, and destroy nothing that they were not asked to.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::interface::{Amount, LedgerOptions, Supply};
use kenvat_client::objects::{Mint, Purse};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::COUNTER;
use serde_json::json;

use crate::fixture::{BINARY, Fixture, ProcessGuard, RunCommand, TEST_TIMEOUT, build_command};

/// Saves a mint as `coin` and its treasury, which holds 1000 units, as `treasury`.
async fn create_named_ledger(fixture: &Fixture) -> Result<(Mint, Purse)> {
    let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(1000))).await?.root;
    let treasury = mint.get_treasury().await?;
    fixture.home.set_reference("coin", &mint.0).await?;
    fixture.home.set_reference("treasury", &treasury.0).await?;
    Ok((mint, treasury))
}

#[track_caller]
fn assert_reports_effect(text: &str, expected_text: &str) {
    assert!(text.contains(expected_text) && !text.contains("no effect"), "expected {expected_text:?} in:\n{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_of_a_later_step_reports_the_effect_of_the_earlier_ones() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (_, treasury) = create_named_ledger(&fixture).await?;
    fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    let run_failing_command = |name_limit: u64, arguments: &str| {
        fixture.build_admin_command(&format!("account quotas tester max_names={name_limit}")).capture_output(true)?;
        fixture.build_account_command(arguments).capture_output(false)
    };

    let text = run_failing_command(2, "call treasury withdraw 10 --save wallet")?;
    assert_reports_effect(&text, "error: the call succeeded");
    assert!(text.contains("$ref"), "the result is missing in:\n{text}");
    assert_eq!(treasury.get_balance().await?, Amount::Units(990));

    assert_reports_effect(&run_failing_command(3, "deploy counter counter.wasm")?, "was created, but not named");
    assert_eq!(fixture.home.list_references(None).await?.items.len(), 2, "one of the two names remained");
    assert_reports_effect(&run_failing_command(4, "deploy counter counter.wasm --publish")?, "but not published");

    fixture.home.remove_reference("counter").await?;
    fixture.build_account_command("vat delete counter").assert_prints("deleted");

    let vat = fixture.build_account_command("deploy counter counter.wasm").get_json()?["vat"].take();
    fixture.build_admin_command(&format!("vat delete {vat}")).assert_prints("deleted");
    fixture.build_account_command("vat delete counter").assert_prints("deleted");
    assert_eq!(fixture.home.list_references(None).await?.items.len(), 2, "the names of a deleted vat remained");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_with_one_name_keep_every_result() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (_, treasury) = create_named_ledger(&fixture).await?;
    for round in 0..5 {
        let mut command = fixture.build_account_command(&format!("call treasury withdraw 10 --save purse-{round}"));
        let processes = Vec::from_iter((0..4).map(|_| command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()));
        for process in processes {
            process?.wait()?;
        }
    }
    let purse_count = fixture.home.list_references(None).await?.items.len() as u64 - 2;
    assert_eq!(treasury.get_balance().await?, Amount::Units(1000 - 10 * purse_count));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn references_are_saved_in_the_printed_order() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let options = json!({ "code": fixture.home.upload(&kenvat_client::interface::ByteString(COUNTER.into())).await? });
    let text = fixture.build_account_command(&format!("call . spawn {options} --save a,b")).capture_output(true)?;
    assert!(text.find("control").context("no control")? < text.find("root").context("no root")?);
    assert_eq!(fixture.build_account_command("call b get_count").get_json()?, 0);
    fixture.build_account_command("call a get_logs").capture_output(true)?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn revoke_mint_replaces_only_the_name_of_a_mint() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (mint, _) = create_named_ledger(&fixture).await?;
    fixture.build_account_command("ledger revoke-mint treasury").assert_fails_with("is not a mint");
    assert_eq!(fixture.build_account_command("call treasury get_balance").get_json()?, 1000);

    // As after an interrupted command, both names then hold revoked references.
    fixture.home.revoke_mint(mint.0.vat().0).await?;
    fixture.build_account_command("ledger revoke-mint treasury").assert_fails_with("is not a mint");
    fixture.build_account_command("ledger revoke-mint coin").assert_prints("Saved");
    Ok(())
}

#[test]
fn failed_reset_keeps_the_development_cluster() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let data_path = directory.path().join("dev/nightly/data");
    fs::create_dir_all(directory.path().join("dev/nightly"))?;
    fs::write(&data_path, "saved")?;
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    for (arguments, expected_text) in [
        ("--nodes 2".to_owned(), "node count 2"),
        ("--port 65535".to_owned(), "leaves no ports"),
        (format!("--port {}", listener.local_addr()?.port()), "cannot reserve"),
        ("--port 0 --restore-from dev/../dev/nightly".to_owned(), "which --reset erases"),
    ] {
        build_command(directory.path(), &format!("dev --reset {arguments}")).assert_fails_with(expected_text);
        assert_eq!(fs::read_to_string(&data_path).with_context(|| arguments)?, "saved");
    }

    // A reset or a restore that is killed leaves this state.
    fs::rename(directory.path().join("dev"), directory.path().join("dev.replaced"))?;
    fs::create_dir_all(directory.path().join("dev/credentials"))?;
    build_command(directory.path(), "dev --nodes 2").assert_fails_with("was interrupted");
    assert_eq!(fs::read_to_string(&data_path)?, "saved");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn memo_adds_no_line_and_no_formula_to_a_statement() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (mint, treasury) = create_named_ledger(&fixture).await?;
    let wallet = treasury.withdraw(&Amount::Units(0)).await?;
    mint.enable_journal(100, None).await?;
    treasury.transfer(&wallet, &Amount::Units(1), Some("a\n3;=1+1; \"@b")).await?;
    let text = fixture.build_account_command("statement treasury").capture_output(true)?;
    let rows = Vec::from_iter(text.lines().skip(1));
    assert!(rows.len() == 1 && rows[0].ends_with(r#","a\n3;'=1+1;' ""@b""#), "{text}");

    treasury.transfer(&wallet, &Amount::Units(1), Some("\u{202e}\u{9b}")).await?;
    fixture.build_account_command("statement treasury --json").assert_prints(r#""memo":"\u202e\u009b""#);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_of_a_vat_keeps_its_former_name_for_another_object() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (_, treasury) = create_named_ledger(&fixture).await?;
    fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    fixture.build_account_command("deploy counter counter.wasm").capture_output(true)?;
    fixture.home.remove_reference("counter").await?;
    fixture.home.set_reference("counter", &treasury.0).await?;
    fixture.build_account_command("vat delete counter").assert_prints("deleted");
    fixture.build_account_command("call counter get_balance").assert_prints("1000");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn followed_log_starts_again_when_its_name_gets_another_vat() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    for command in
        ["deploy old counter.wasm", "deploy new counter.wasm", "call old add 1", "call new add 2", "call new add 3"]
    {
        fixture.build_account_command(command).capture_output(true)?;
    }
    let mut process = ProcessGuard(fixture.build_account_command("logs old --follow").stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(process.0.stdout.take().context("stdout is piped")?).lines();
    for amount in 1..=3 {
        let line = lines.next().context("the command has ended")??;
        assert!(line.contains(&format!("added {amount};")), "expected amount {amount} in {line:?}");
        if amount == 1 {
            let command = "call . set_reference old.control @new.control true";
            fixture.build_account_command(command).capture_output(true)?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn log_is_followed_through_a_control_reference_that_permits_only_get_logs() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    fixture.build_account_command("deploy counter counter.wasm").capture_output(true)?;
    let control = fixture.home.get_reference("counter.control").await?;
    fixture
        .home
        .set_reference("reader.control", &control.attenuate(Some(vec!["get_logs".into()]), None).await?)
        .await?;
    let mut command = fixture.build_account_command("logs reader --follow");
    let mut process = ProcessGuard(command.stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(process.0.stdout.take().context("stdout is piped")?).lines();
    for amount in 1..=3 {
        fixture.build_account_command(&format!("call counter add {amount}")).capture_output(true)?;
        let line = lines.next().context("the command has ended")??;
        assert!(line.contains(&format!("added {amount};")), "expected amount {amount} in {line:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn followed_log_reports_the_entries_that_it_skips() -> Result<()> {
    const CALL_COUNT: usize = 1000;
    let fixture = Fixture::start(3).await?;
    fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    fixture.build_account_command("deploy counter counter.wasm").capture_output(true)?;
    let counter = fixture.home.get_reference("counter").await?;
    counter.call_json("add", &json!([0])).await?;
    let (reader, writer) = std::io::pipe()?;
    let mut command = fixture.build_account_command("logs counter --follow");
    let process = ProcessGuard(command.stdout(writer.try_clone()?).stderr(writer).spawn()?);
    drop(command);
    let mut lines = BufReader::new(reader).lines();
    lines.next().context("the command has ended")??;

    let send_signal = |name| Command::new("kill").arg(name).arg(process.0.id().to_string()).capture_output(true);
    send_signal("-STOP")?;
    try_join_all((0..CALL_COUNT).map(|_| counter.call_json("add", &json!([1])))).await?;
    send_signal("-CONT")?;
    let expected_notice = format!("warning: skipped {} entries", CALL_COUNT - 256);
    let line = lines.next().context("the command has ended")??;
    assert!(line.starts_with(&expected_notice), "{line}");
    let line = lines.nth(255).context("the command has ended")??;
    assert!(line.ends_with(&format!("the count is {CALL_COUNT}")), "{line}");
    Ok(())
}

#[test]
fn local_cluster_starts_after_an_interrupted_creation() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for path in ["unformed", "credentials/admin.toml", "node-0/identity"].map(|name| directory.path().join(name)) {
        fs::create_dir_all(path.parent().context("the path has a directory")?)?;
        fs::write(path, "")?;
    }
    let cluster = LocalCluster::start(LocalClusterOptions {
        directory: Some(directory.path().into()),
        workers_per_node: Some(1),
        timeout: TEST_TIMEOUT,
        ..LocalClusterOptions::new(BINARY, 3)
    })?;
    assert!(!cluster.directory().join("unformed").exists());
    Ok(())
}

#[test]
fn local_cluster_keeps_its_data_after_a_start_without_its_profile() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let start_cluster = || {
        LocalCluster::start(LocalClusterOptions {
            directory: Some(directory.path().into()),
            workers_per_node: Some(1),
            timeout: TEST_TIMEOUT,
            ..LocalClusterOptions::new(BINARY, 3)
        })
    };
    let profile_path = start_cluster()?.admin_profile_path();
    // The directories of 0.1.0 have no such file.
    fs::remove_file(directory.path().join("node-0.founding-identity"))?;
    let profile = fs::read_to_string(&profile_path)?;
    fs::remove_file(&profile_path)?;
    assert!(start_cluster().is_err());
    fs::write(&profile_path, &profile)?;
    let result = start_cluster();
    assert!(fs::read_to_string(&profile_path)? == profile, "the cluster was created again");
    result.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn session_commands_list_and_close_only_the_selected_sessions() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let abandoned_id = fixture.client.open_session(&fixture.token).await?.id();
    let count_sessions = |mut command: std::process::Command| anyhow::Ok(command.get_json()?.as_array().map(Vec::len));
    assert_eq!(count_sessions(fixture.build_account_command("session list"))?, Some(2));
    fixture.build_account_command("session close").assert_fails_with("select them with --idle");
    fixture.build_account_command("session close --idle 1h").assert_prints("Closed 0 sessions");
    fixture.build_admin_command(&format!("session close {abandoned_id}")).assert_fails_with("are another account's");
    fixture.build_account_command(&format!("session close {abandoned_id}")).assert_prints("Closed 1 sessions");
    assert_eq!(count_sessions(fixture.build_admin_command("session list --account tester"))?, Some(1));
    fixture.build_admin_command("session close --account tester --idle 0s").assert_prints("Closed 1 sessions");
    assert!(fixture.home.get_account().await.is_err());
    Ok(())
}
