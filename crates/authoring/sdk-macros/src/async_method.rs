//! Halves the memory of a suspended `async` method.
//!
//! The future of an `async fn` holds each argument twice: as it was passed, and as the local variable into which its first poll
//! moves it. An `async move` block uses its captures in place. Every changed word of a task is replicated, so the method is
//! rewritten to return such a block. See `journal/await-cost.md`.

use quote::{ToTokens, quote};
use syn::{FnArg, ImplItemFn, Pat, ReturnType, parse_quote};

/// Rewrites `function` if it is `async` and owns all of its arguments. They are dropped at the same time and in the same order.
pub fn capture_arguments_in_place(function: &mut ImplItemFn) {
    let signature = &mut function.sig;
    let output_type = match &signature.output {
        ReturnType::Default => quote!(()),
        ReturnType::Type(_, output_type) => output_type.to_token_stream(),
    };
    let inputs = &signature.inputs;
    let types = quote!(#inputs #output_type).to_string();
    let is_owned = !types.contains(['&', '\'']) && !types.contains("impl ") && signature.generics.params.is_empty();
    let get_name = |input: &FnArg| match input {
        FnArg::Typed(parameter) if parameter.attrs.is_empty() => match &*parameter.pat {
            Pat::Ident(pattern) if pattern.by_ref.is_none() && pattern.subpat.is_none() => Some(pattern.ident.clone()),
            _ => None,
        },
        _ => None,
    };
    // Parameters are dropped from the last to the first, and captures in the order of their first use.
    let names: Option<Vec<_>> = inputs.iter().rev().map(get_name).collect();
    let (Some(names), true) = (names, is_owned && signature.asyncness.is_some()) else { return };
    signature.asyncness = None;
    signature.output = parse_quote!(-> impl ::core::future::Future<Output = #output_type>);
    function.attrs.push(parse_quote!(#[allow(clippy::manual_async_fn)]));
    let statements = &function.block.stmts;
    function.block = parse_quote!({
        async move {
            #(let _ = &#names;)*
            // Declares the block's output type, which its `?` operators and coercions need.
            if let ::core::option::Option::Some(output) = ::core::option::Option::None::<#output_type> {
                return output;
            }
            #(#statements)*
        }
    });
}
