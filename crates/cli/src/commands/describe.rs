//! `kenvat describe`: what the kernel attests about a vat, and the interface that its module declares.

use std::collections::HashSet;

use anyhow::Result;
use kenvat_client::Reference;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::connection::ConnectionArguments;
use crate::objects::{VatSelector, call_method, resolve_name};
use crate::output::{Output, escape_control_characters, format_scalar};

#[derive(clap::Args)]
pub struct Arguments {
    /// A name in the account's home, a published ACCOUNT/NAME, or for administrators a vat id
    target: VatSelector,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// One line of the `kenvat.interface` section, as the SDK writes it.
#[derive(Deserialize)]
struct Method {
    interface: String,
    method: String,
    parameters: Vec<Parameter>,
    result: String,
    #[serde(default)]
    doc: String,
}

/// A line that defines a type which the methods name: by its fields, or by its alternatives.
#[derive(Deserialize)]
struct TypeDefinition {
    r#type: String,
    fields: Option<Vec<Parameter>>,
    #[serde(default)]
    variants: Vec<String>,
    #[serde(default)]
    doc: String,
}

#[derive(Deserialize)]
struct Parameter {
    name: String,
    r#type: String,
}

pub async fn run(Arguments { target, connection }: Arguments, output: Output) -> Result<()> {
    let describe = async |root: &Reference| match &target {
        VatSelector::Id(vat) => call_method(root, "describe_vat", json!([vat])).await,
        VatSelector::Name(name) => {
            call_method(root, "describe", json!([{ "$ref": resolve_name(root, name).await?.slot() }])).await
        }
    };
    let description = connection.run_in_session(target.authority(), describe).await?;
    output.print_result(&description, format_description(&description))
}

fn format_description(description: &Value) -> String {
    let fields = [description, &description["details"]].into_iter().filter_map(Value::as_object).flatten();
    let shown_fields =
        fields.filter(|(key, value)| !value.is_null() && !["interface", "details"].contains(&key.as_str()));
    let mut lines: Vec<String> = shown_fields.map(|(key, value)| format!("{key}: {}", format_scalar(value))).collect();
    let interface_lines = format_interface(description["interface"].as_str().unwrap_or_default());
    lines.extend(interface_lines.iter().map(|line| escape_control_characters(line)));
    lines.join("\n")
}

/// The section is the contract's own text, so a line in any other format is shown as it is. It repeats an interface for
/// each type that serves it.
fn format_interface(section: &str) -> Vec<String> {
    let (mut lines, mut current_interface) = (Vec::new(), String::new());
    let (mut shown_lines, mut type_lines) = (HashSet::new(), Vec::new());
    for line in section.lines().filter(|&line| shown_lines.insert(line)) {
        if let Ok(TypeDefinition { r#type, fields, variants, doc }) = serde_json::from_str(line) {
            let body =
                fields.map_or_else(|| variants.join(" | "), |fields| format!("{{ {} }}", format_parameters(&fields)));
            type_lines.push(format!("type {type} = {body}"));
            type_lines.extend((!doc.is_empty()).then(|| format!("      {doc}")));
            continue;
        }
        let Ok(Method { interface, method, parameters, result, doc }) = serde_json::from_str(line) else {
            lines.push(format!("  {line}"));
            continue;
        };
        if interface != current_interface {
            lines.extend([String::new(), format!("interface {interface}")]);
            current_interface = interface;
        }
        lines.push(format!("  {method}({}) -> {result}", format_parameters(&parameters)));
        lines.extend((!doc.is_empty()).then(|| format!("      {doc}")));
    }
    lines.extend((!type_lines.is_empty()).then(String::new));
    [lines, type_lines].concat()
}

fn format_parameters(parameters: &[Parameter]) -> String {
    Vec::from_iter(parameters.iter().map(|entry| format!("{}: {}", entry.name, entry.r#type))).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_an_interface_once_if_two_types_serve_it() {
        let [agent, shop] = [("Agent", "handle_offer"), ("Shop", "get_price")].map(
            |(interface, method)| json!({ "interface": interface, "method": method, "parameters": [], "result": "()" }),
        );
        let expected_lines =
            ["", "interface Agent", "  handle_offer() -> ()", "", "interface Shop", "  get_price() -> ()"];
        assert_eq!(format_interface(&format!("{agent}\n{shop}\n{agent}\n")), expected_lines);
    }
}
