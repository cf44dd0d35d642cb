//! Helpers for reading Rust syntax.

use quote::ToTokens;
use syn::{Attribute, Expr, ExprLit, GenericArgument, Lit, PathArguments, Type, parse_quote};

/// Formats a type for people, without lifetimes. The result does not depend on how the compiler spaces tokens.
pub fn format_type(type_tokens: &impl ToTokens) -> String {
    let text: String = type_tokens.to_token_stream().to_string().split_whitespace().collect();
    text.replace("'_,", "").replace("<'_>", "").replace(',', ", ").replace(';', "; ")
}

/// Returns the first type argument if the path of `full_type` ends in `name`. A bare `name` gives the unit type.
pub fn find_type_argument(full_type: &Type, name: &str) -> Option<Type> {
    let Type::Path(type_path) = full_type else { return None };
    let segment = type_path.path.segments.last().filter(|segment| segment.ident == name)?;
    let PathArguments::AngleBracketed(arguments) = &segment.arguments else { return Some(parse_quote!(())) };
    arguments.args.iter().find_map(|argument| match argument {
        GenericArgument::Type(argument_type) => Some(argument_type.clone()),
        _ => None,
    })
}

/// Returns the first paragraph of a doc comment, on one line.
pub fn extract_summary(attributes: &[Attribute]) -> String {
    let lines =
        attributes.iter().filter(|attribute| attribute.path().is_ident("doc")).filter_map(|attribute| match &attribute
            .meta
            .require_name_value()
            .ok()?
            .value
        {
            Expr::Lit(ExprLit { lit: Lit::Str(text), .. }) => Some(text.value().trim().to_owned()),
            _ => None,
        });
    Vec::from_iter(lines.take_while(|line| !line.is_empty())).join(" ")
}
