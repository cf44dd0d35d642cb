//! The procedural macros of the contract SDK. Use them through `kenvat` or `kenvat_interface`.

mod syntax;
mod value;

use proc_macro::TokenStream;
use syn::parse_macro_input;

/// Derives `Encode`.
///
/// A struct is a map with its field names, without the fields that are `None`. A tuple struct is an array, or its
/// only field. A variant is its name in snake case, or a map from that name to its fields.
///
/// Options go in `#[value(...)]`:
/// - `compact` writes named fields as an array in field order, without its trailing `None` fields.
/// - `extensible` makes the decoder skip unknown fields instead of refusing them.
/// - `crate = path` names the crate that defines the traits. The default is `kenvat`.
#[proc_macro_derive(Encode, attributes(value))]
pub fn derive_encode(input: TokenStream) -> TokenStream {
    emit_tokens(value::derive_encode(&parse_macro_input!(input)))
}

/// Derives `Decode`. Named fields are read from a map or from an array in field order. See [`Encode`] for options.
#[proc_macro_derive(Decode, attributes(value))]
pub fn derive_decode(input: TokenStream) -> TokenStream {
    emit_tokens(value::derive_decode(&parse_macro_input!(input)))
}

fn emit_tokens(expansion: syn::Result<proc_macro2::TokenStream>) -> TokenStream {
    expansion.unwrap_or_else(syn::Error::into_compile_error).into()
}
