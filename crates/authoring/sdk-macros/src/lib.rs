//! The procedural macros of the contract SDK. Use them through `kenvat` or `kenvat_interface`.

mod async_method;
mod interface;
mod method;
mod object;
mod syntax;
mod type_description;
mod value;

use proc_macro::TokenStream;
use syn::parse::Nothing;
use syn::parse_macro_input;
use syn::punctuated::Punctuated;

/// Declares the methods of a trait `Name` as an interface, and generates the typed reference `NameRef`.
///
/// The methods have the forms that [`macro@object`] lists.
#[proc_macro_attribute]
pub fn interface(arguments: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as Nothing);
    emit_tokens(interface::expand_interface(parse_macro_input!(item)))
}

/// Makes a type callable through references.
///
/// On `impl Interface for Type`, it serves that interface. On `impl Type`, it serves the `pub` methods, and
/// `#[kenvat::object(Agent, Policy)]` adds interfaces that the type implements elsewhere.
///
/// - The first parameter is `&self`, `&mut self` or `this: Shared<Self>`. An `async fn` needs the last form, because
///   other calls run while it is suspended.
/// - The result is any value, or a `Result` of one.
/// - A parameter `reply: &mut Reply<T>` takes the right to reply instead, to use later or to pass on. If the method
///   returns an error and has not used that right, the error is the reply.
#[proc_macro_attribute]
pub fn object(arguments: TokenStream, item: TokenStream) -> TokenStream {
    let interfaces = parse_macro_input!(arguments with Punctuated::<syn::Path, syn::Token![,]>::parse_terminated);
    emit_tokens(object::expand_object(parse_macro_input!(item), interfaces.into_iter().collect()))
}

/// Lists `impl Interface for Type` in the module's description, for an interface that `Contract::dispatch_facet` serves.
#[proc_macro_attribute]
pub fn facet(arguments: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as Nothing);
    emit_tokens(object::expand_facet(&parse_macro_input!(item)))
}

/// Derives `Encode`.
///
/// A struct is a map with its field names, without the fields that are `None`. A tuple struct is an array, or its
/// only field. A variant is its name in snake case, or a map from that name to its fields.
///
/// Options go in `#[value(...)]`:
/// - `positional` makes named fields an array in field order, without its trailing `None` fields.
/// - `compact` writes that array too, but also reads a map.
/// - `extensible` makes the decoder skip unknown fields instead of refusing them.
/// - `crate = path` names the crate that defines the traits. The default is `kenvat`. `kenvat describe` does not define such a type.
#[proc_macro_derive(Encode, attributes(value))]
pub fn derive_encode(input: TokenStream) -> TokenStream {
    emit_tokens(value::derive_encode(&parse_macro_input!(input)))
}

/// Derives `Decode`. See [`Encode`] for options.
#[proc_macro_derive(Decode, attributes(value))]
pub fn derive_decode(input: TokenStream) -> TokenStream {
    emit_tokens(value::derive_decode(&parse_macro_input!(input)))
}

fn emit_tokens(expansion: syn::Result<proc_macro2::TokenStream>) -> TokenStream {
    expansion.unwrap_or_else(syn::Error::into_compile_error).into()
}
