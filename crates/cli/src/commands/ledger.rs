//! `kenvat ledger`: freezes ledgers and purses, seizes from purses, and recovers from a leaked or lost reference to a mint or a purse.

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt};
use kenvat_client::audit::list_ledgers;
use kenvat_client::interface::Amount;
use kenvat_client::json::convert_integer;
use kenvat_client::objects::{Administration, Home, LedgerEntry, Mint};
use kenvat_client::{Reference, Status, retry_while_overloaded};
use kenvat_protocol::Role;
use serde_json::{Value, json};

use super::cluster::reconciliation::check_existence;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{VatSelector, call_method, check_name_is_free, describe_partial_failure, resolve_name};
use crate::output::{Output, format_amount};

/// How many ledgers a command changes at once.
pub const CONCURRENT_LEDGER_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Refuse all new debits of a ledger. Open offers still end as usual
    Freeze {
        /// The name of the mint, or for administrators the ledger's vat id
        ledger: VatSelector,
        /// Freeze only the purse with this id, in a seizable ledger
        #[arg(long, value_name = "ID")]
        purse: Option<u64>,
    },
    /// Lift your own freeze
    Unfreeze {
        /// The name of the mint, or for administrators the ledger's vat id
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        ledger: Option<VatSelector>,
        /// Lift the operator's freeze of every ledger, as after a forced salvage (administrators)
        #[arg(long)]
        all: bool,
        /// Lift only the freeze of the purse with this id
        #[arg(long, value_name = "ID", conflicts_with = "all")]
        purse: Option<u64>,
    },
    /// Move an amount from any purse of a seizable ledger into its treasury
    Seize {
        /// The name of the mint
        mint: String,
        /// The purse's id, as a statement, the settlement feed or `kenvat account purses` shows it
        purse: u64,
        /// A number of units, or item ids as in [7,8]
        #[arg(value_parser = parse_amount)]
        amount: Amount,
        /// Names this seizure, such as a case number. A repeat within 24 hours has no effect
        #[arg(long)]
        key: String,
        /// The reason, which the purse's statement shows
        #[arg(long)]
        memo: Option<String>,
    },
    /// Invalidate every reference to the mint NAME, its treasury and its auditor facet, and save a new mint under that name
    RevokeMint { name: String },
    /// Invalidate every reference to the purse NAME, and save a new one under that name
    RevokePurse { name: String },
    /// Get the mint of a ledger that this account created
    RecoverMint {
        /// The ledger's vat id, or the name of any reference into it
        ledger: VatSelector,
        /// The name under which to save the mint
        #[arg(long, value_name = "NAME")]
        save: String,
    },
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    let authority = match &command {
        Command::Freeze { ledger, purse: None } | Command::Unfreeze { ledger: Some(ledger), purse: None, .. } => {
            ledger.authority()
        }
        Command::Unfreeze { ledger: None, .. } => Authority::Administrator,
        _ => Authority::Account,
    };
    let run_command = async |root: &Reference| match &command {
        Command::Freeze { ledger, purse: Some(purse) } => set_purse_frozen(root, ledger, *purse, true).await,
        Command::Freeze { ledger, .. } => set_frozen(root, ledger, true).await,
        Command::Unfreeze { ledger: Some(ledger), purse: Some(purse), .. } => {
            set_purse_frozen(root, ledger, *purse, false).await
        }
        Command::Unfreeze { ledger: Some(ledger), .. } => set_frozen(root, ledger, false).await,
        Command::Unfreeze { ledger: None, .. } => unfreeze_all_ledgers(&Administration(root.clone())).await,
        Command::Seize { mint, purse, amount, key, memo } => {
            let mint = Mint(resolve_name(root, mint).await?);
            retry_while_overloaded(|| mint.seize(*purse, amount, memo.as_deref(), Some(key.as_str().into()))).await?;
            Ok((
                json!({ "purse": convert_integer(*purse) }),
                format!("Seized {} from purse {purse}.", format_amount(amount)),
            ))
        }
        Command::RevokeMint { name } => {
            check_is_mint(&resolve_name(root, name).await?, name).await?;
            save_result(root, "revoke_mint", &VatSelector::Name(name.clone()), name).await
        }
        Command::RevokePurse { name } => {
            save_result(root, "revoke_purse", &VatSelector::Name(name.clone()), name).await
        }
        Command::RecoverMint { ledger, save } => {
            check_name_is_free(&Home(root.clone()), save).await?;
            save_result(root, "recover_mint", ledger, save).await
        }
    };
    let (result, text) = connection.run_in_session(authority, run_command).await?;
    output.print_result(&result, text)
}

async fn set_frozen(root: &Reference, ledger: &VatSelector, is_frozen: bool) -> Result<(Value, String)> {
    match ledger {
        VatSelector::Name(name) => {
            call_method(&resolve_name(root, name).await?, "set_frozen", json!([is_frozen])).await?
        }
        VatSelector::Id(vat) => {
            call_method(root, "set_ledger_frozen", json!([convert_integer(*vat), is_frozen])).await?
        }
    };
    let text = if is_frozen {
        format!("Ledger {ledger} is frozen.")
    } else {
        format!("Lifted your freeze of ledger {ledger}.")
    };
    Ok((json!({ "is_frozen": is_frozen }), text))
}

async fn set_purse_frozen(
    root: &Reference,
    mint: &VatSelector,
    purse: u64,
    is_frozen: bool,
) -> Result<(Value, String)> {
    let VatSelector::Name(name) = mint else { bail!("--purse needs the name of the ledger's mint, not a vat id") };
    let mint = Mint(resolve_name(root, name).await?);
    retry_while_overloaded(|| mint.set_purse_frozen(purse, is_frozen)).await?;
    let text = format!("Purse {purse} is {}.", if is_frozen { "frozen" } else { "not frozen" });
    Ok((json!({ "purse": convert_integer(purse), "is_frozen": is_frozen }), text))
}

fn parse_amount(text: &str) -> Result<Amount> {
    let items = || serde_json::from_str::<Vec<u64>>(text).map(Amount::from);
    text.parse()
        .map(Amount::Units)
        .or_else(|_| items())
        .ok()
        .context("expected a number of units, or item ids as in [7,8]")
}

async fn unfreeze_all_ledgers(administration: &Administration) -> Result<(Value, String)> {
    let ledgers = list_ledgers(administration).await?;
    let unfreeze_ledger = async |ledger: &LedgerEntry| {
        let result = retry_while_overloaded(|| administration.set_ledger_frozen(ledger.vat, false)).await;
        let effect = format!("ledger {} and others may still be frozen; repeat the command", ledger.vat);
        check_existence(result).map(drop).map_err(|error| describe_partial_failure(effect, error))
    };
    futures_util::stream::iter(&ledgers)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_LEDGER_COUNT, &unfreeze_ledger)
        .await?;
    let text = format!("None of the {} ledgers has the operator's freeze. Those of the issuers remain.", ledgers.len());
    Ok((json!({ "is_frozen": false, "ledger_count": ledgers.len() }), text))
}

/// `revoke_mint` accepts any reference into the ledger, but its result replaces `name`. A revoked mint passes.
async fn check_is_mint(reference: &Reference, name: &str) -> Result<()> {
    ensure!(reference.vat().role() == Some(Role::Ledger), "{name} is not a mint");
    let Err(error) = Mint(reference.clone()).get_treasury().await else { return Ok(()) };
    match error.status() {
        Some(Status::Retired) => Ok(()),
        Some(Status::UnknownMethod | Status::Forbidden) => {
            bail!("{name} is not a mint; get its ledger's mint with `kenvat ledger recover-mint {name} --save NAME`")
        }
        _ => Err(error).with_context(|| format!("cannot check that {name} is a mint")),
    }
}

/// Calls `method` of the home with `subject`, and saves the reference that it returns as `name`.
async fn save_result(home: &Reference, method: &str, subject: &VatSelector, name: &str) -> Result<(Value, String)> {
    ensure!(!name.contains('/') && name != ".", "{name:?} is not a name in the account's home");
    let reference: Reference = match subject {
        VatSelector::Name(name) => home.call_typed(method, &(resolve_name(home, name).await?,)).await?,
        VatSelector::Id(vat) => home.call_typed(method, &(vat,)).await?,
    };
    // Only a revocation replaces the reference of an existing name.
    let replaces_name = method != "recover_mint";
    let result =
        retry_while_overloaded(|| home.call_typed::<()>("set_reference", &(name, &reference, replaces_name))).await;
    let effect = format!("{method} succeeded, but its reference was not saved; use `recover_mint` or `recover_purses`");
    result.map_err(|error| describe_partial_failure(effect, error))?;
    Ok((json!({ "name": name, "vat": convert_integer(reference.vat().0) }), format!("Saved the reference as {name}.")))
}
