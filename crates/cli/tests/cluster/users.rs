//! Wallets, seizures and the closure of accounts, through the command line and the Rust client.

use anyhow::Result;
use kenvat_client::interface::{Amount, LedgerOptions, Supply, Terms, WalletPurse};
use kenvat_client::objects::Wallet;
use serde_json::{Value, json};

use crate::fixture::{Fixture, RunCommand, connect_client, create_account};

#[tokio::test(flavor = "multi_thread")]
async fn wallet_survives_a_failover_and_its_account_is_swept() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let shards = fixture.wait_until_healthy()?;
    let run_command = |arguments: &str| fixture.build_account_command(arguments).capture_output(true);
    let treasury =
        fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(1000))).await?.root.get_treasury().await?;
    fixture.home.set_reference("ann-coins", &treasury.withdraw(&Amount::Units(100)).await?.0).await?;
    fixture.home.set_reference("agent", &fixture.spawn_vat(kenvat_modules::SWAP_AGENT, None).await?).await?;
    let create = "wallet create ann --purse cash=ann-coins --reference sale=agent";
    fixture.build_account_command(&format!("{create} --limit cahs=1")).assert_fails_with("no --purse does");
    fixture.build_account_command(&format!("{create} --limit cash=1/day")).assert_fails_with("SECONDS must be");
    run_command(&format!("{create} --limit cash=30/86400"))?;
    let (client, token) = (connect_client(&fixture.cluster)?, run_command("wallet token ann")?.trim().parse()?);
    let wallet = Wallet(client.open_session(&token).await?.root());

    let contents = wallet.get_contents().await?;
    let WalletPurse { spending, read_only, deposit } = &contents.purses["cash"];
    let terms = Terms::new(20, 1).with_data(&1).with_timeout(std::time::Duration::from_secs(3600));
    let offer = spending.submit_offer("1".into(), &contents.references["sale"], deposit, &terms);
    fixture.cluster.kill_node(shards[wallet.0.vat().shard().0 as usize].leader)?;
    offer.await?;
    assert_eq!((spending.get_spending_limit().await?, read_only.get_balance().await?), (10, Amount::Units(80)));
    let offers: Value = serde_json::from_str(&run_command("account offers --json")?)?;
    assert_eq!([&offers[0]["subject"], &offers[0]["give"]], [&json!("ann"), &json!(20)]);
    assert!(run_command("account purses")?.contains("IS_FROZEN"));
    assert!(run_command("account purses")?.contains("900") && run_command("wallet list")?.contains("ann"));

    let (name, (heir, _)) =
        (fixture.home.get_account().await?.name, create_account(&fixture.cluster, &client, "estate").await?);
    fixture.build_admin_command(&format!("account disable {name}")).capture_output(true)?;
    fixture.build_account_command("wallet list").assert_fails_with("has disabled account");
    fixture.build_admin_command(&format!("account enable {name}")).capture_output(true)?;
    run_command("wallet delete ann")?;
    fixture.build_admin_command(&format!("account delete {name} --sweep-to estate")).capture_output(true)?;
    let sum_balances =
        async || anyhow::Ok(heir.list_purses(None).await?.items.iter().filter_map(|purse| purse.balance).sum::<u64>());
    crate::fixture::wait_until(async || Ok(sum_balances().await? == 1000)).await?;
    fixture.build_admin_command("audit").capture_output(true).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn freeze_and_seizure_of_a_purse_survive_a_failover() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let shards = fixture.wait_until_healthy()?;
    let run_command = |arguments: &str| fixture.build_account_command(arguments).capture_output(true);
    let options = LedgerOptions { is_seizable: Some(true), ..LedgerOptions::new("coin", Supply::Units(1000)) };
    let mint = fixture.home.create_ledger(&options).await?.root;
    mint.enable_journal(1000, None).await?;
    let purse = mint.get_treasury().await?.withdraw(&Amount::Units(100)).await?;
    fixture.home.set_reference("coin", &mint.0).await?;
    fixture.home.set_reference("ann", &purse.0).await?;
    let id = purse.get_id().await?;

    run_command(&format!("ledger freeze coin --purse {id}"))?;
    let seize = format!("ledger seize coin {id} 30 --key case-1 --memo chargeback");
    run_command(&seize)?;
    fixture.cluster.kill_node(shards[fixture.home.0.vat().shard().0 as usize].leader)?;
    run_command(&seize)?;
    assert!(purse.withdraw(&Amount::Units(1)).await.is_err_and(|error| error.to_string().contains("frozen the purse")));
    assert!(run_command("statement ann")?.contains(&format!("seizure_debit,{id},30,70,0,,chargeback")));
    fixture
        .build_account_command(&format!("ledger seize coin {id} 1.5 --key case-2"))
        .assert_fails_with("a number of units");
    fixture.build_account_command(&format!("ledger freeze 7 --purse {id}")).assert_fails_with("needs the name");
    run_command(&format!("ledger unfreeze coin --purse {id}"))?;
    Ok(purse.withdraw(&Amount::Units(70)).await.map(drop)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn name_that_is_the_id_of_another_account_selects_neither() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (client, id) = (connect_client(&fixture.cluster)?, fixture.home.get_account().await?.account);
    let (other_home, _) = create_account(&fixture.cluster, &client, &id.to_string()).await?;
    fixture.build_admin_command(&format!("account disable {id}")).assert_fails_with("is both the name of account");
    fixture.home.get_account().await?;
    other_home.get_account().await?;
    Ok(())
}
