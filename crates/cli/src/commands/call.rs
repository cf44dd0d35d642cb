//! `kenvat call`: calls one method, exactly once.

use anyhow::{Result, ensure};
use kenvat_client::Reference;
use kenvat_client::objects::Home;

use crate::call_arguments::CallArguments;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{check_name_is_free, resolve_name};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A name in the account's home, a published ACCOUNT/NAME, or . for the token's own target
    target: String,
    /// The method, as `kenvat describe` lists it
    method: String,
    #[command(flatten)]
    arguments: CallArguments,
    /// Keep the references in the result under these names, in order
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
        for (name, &received) in save.iter().zip(&reply.references) {
            home.set_reference(name, &reply.session.bind_reference(received)).await?;
        }
        let result = reply.to_json()?;
        output.print_result(&result, format_args!("{result:#}"))?;
        let (reference_count, name_count) = (reply.references.len(), save.len());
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
