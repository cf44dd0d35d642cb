//! `kenvat call`: calls one method, exactly once.

use anyhow::{Context, Result, ensure};
use kenvat_client::objects::Home;
use kenvat_client::{Reference, Status, retry_while_overloaded};

use crate::call_arguments::CallArguments;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{check_name_is_free, describe_partial_failure, resolve_name};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A name in the account's home, a published ACCOUNT/NAME, or . for the token's own target
    target: String,
    /// The method, as `kenvat describe` lists it
    method: String,
    #[command(flatten)]
    arguments: CallArguments,
    /// Keep the references in the result under these names, in the order in which they are printed
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    save: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { target, method, arguments, save, connection }: Arguments, output: Output) -> Result<()> {
    let call = async |root: &Reference| {
        let home = Home(root.clone());
        for (index, name) in save.iter().enumerate() {
            ensure!(!save[..index].contains(name), "--save lists {name:?} twice");
            check_name_is_free(&home, name).await?;
        }
        let target = resolve_name(root, &target).await?;
        let arguments = arguments.resolve_references(root).await?;
        let progress = output.start_progress("Waiting for the reply", None);
        let reply = target.call_json(&method, &arguments).await?;
        drop(progress);
        let result = reply.to_json();
        let references = reply.order_references();
        let print_result =
            result.map_err(Into::into).and_then(|result| output.print_result(&result, format_args!("{result:#}")));
        let mut save_result = Ok(());
        for (name, reference) in save.iter().zip(&references) {
            save_result = save_result.and(save_reference(&home, name, reference).await);
        }
        save_result?;
        print_result.context("the call succeeded, but its result was not printed")?;
        let (reference_count, name_count) = (references.len(), save.len());
        if reference_count > name_count && !output.is_json() {
            eprintln!(
                "note: {} of the result's references end with this command; --save keeps them",
                reference_count - name_count
            );
        }
        ensure!(
            name_count <= reference_count,
            "the call succeeded, but returned {reference_count} references for {name_count} --save names"
        );
        Ok(())
    };
    connection.run_in_session(Authority::Account, call).await
}

/// If another command has taken `name` since it was checked, saves `reference` under a unique name and fails.
async fn save_reference(home: &Home, name: &str, reference: &Reference) -> Result<()> {
    let Err(error) = retry_while_overloaded(|| home.set_reference(name, reference)).await else { return Ok(()) };
    let unique_name = format!("unnamed.{}.{}", reference.session().id(), reference.slot());
    let is_saved = error.status() == Some(Status::InvalidArgument)
        && retry_while_overloaded(|| home.set_reference(&unique_name, reference)).await.is_ok();
    let outcome = if is_saved { format!("was saved as {unique_name:?} instead of") } else { "was not saved as".into() };
    Err(describe_partial_failure(format!("the call succeeded, but its reference {outcome} {name:?}"), error))
}
