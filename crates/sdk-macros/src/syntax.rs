//! Helpers for reading Rust syntax.

use quote::ToTokens;

/// Formats a type for people, without lifetimes. The result does not depend on how the compiler spaces tokens.
pub fn format_type(type_tokens: &impl ToTokens) -> String {
    let text: String = type_tokens.to_token_stream().to_string().split_whitespace().collect();
    text.replace("'_,", "").replace("<'_>", "").replace(',', ", ").replace(';', "; ")
}
