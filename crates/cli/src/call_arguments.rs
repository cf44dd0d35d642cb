//! The arguments of a contract's method, as typed on a command line.

use anyhow::{Result, bail};
use kenvat_client::Reference;
use kenvat_client::json::{InputValue, parse_json};
use kenvat_client::names::list_named_references;
use serde_json::{Value, json};

use crate::objects::resolve_name;

#[derive(clap::Args)]
pub struct CallArguments {
    /// One JSON value each. A word that starts with a letter is text, and @NAME or {"$ref":"NAME"} is a reference
    #[arg(value_name = "ARGUMENT", value_parser = parse_argument, allow_negative_numbers = true)]
    values: Vec<Value>,
}

impl CallArguments {
    /// Returns the JSON array of arguments, with each named reference replaced by its slot in the session of `root`.
    pub async fn resolve_references(self, root: &Reference) -> Result<Value> {
        let mut arguments = Value::Array(self.values);
        for reference in list_named_references(&mut arguments) {
            if let Some(name) = reference.as_str() {
                *reference = resolve_name(root, name).await?.slot().into();
            }
        }
        Ok(arguments)
    }
}

/// Anything that may be mistyped JSON, such as `1,000` or `{a:1}`, is an error rather than text.
fn parse_argument(text: &str) -> Result<Value> {
    if let Some(name) = text.strip_prefix('@') {
        return Ok(json!({ "$ref": name }));
    }
    match parse_json(text.as_bytes()) {
        Err(_) if text.is_empty() || text.starts_with(char::is_alphabetic) => Ok(text.into()),
        Err(error) => bail!("invalid JSON ({error}); to pass it as text, put it in double quotes"),
        Ok(InputValue(value)) => Ok(value),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_json_words_and_references() {
        for (text, expected) in [
            ("18446744073709551615", json!(u64::MAX)),
            ("-5", json!(-5)),
            ("true", json!(true)),
            ("front row", json!("front row")),
            ("\"7\"", json!("7")),
            ("@shop/till", json!({ "$ref": "shop/till" })),
        ] {
            assert_eq!(parse_argument(text).unwrap(), expected);
        }
        for ambiguous_text in ["1,000", "{a:1}", "[1", "007"] {
            assert!(parse_argument(ambiguous_text).is_err(), "{ambiguous_text}");
        }
    }
}
