//! `#[kenvat::interface]`.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{ItemTrait, TraitItem, parse_quote};

use crate::method::{Method, MethodTable, is_urgent_attribute};

pub fn expand_interface(mut item: ItemTrait) -> syn::Result<TokenStream> {
    let mut methods = Vec::new();
    for trait_item in &mut item.items {
        if let TraitItem::Fn(function) = trait_item {
            methods.extend(Method::parse(&function.sig, &function.attrs)?);
            function.attrs.retain(|attribute| !is_urgent_attribute(attribute));
        }
    }
    let trait_name = item.ident.clone();
    let MethodTable { names, description, dispatch } =
        MethodTable::new(&trait_name.to_string(), &quote!(<Self as #trait_name>), &methods);
    item.colon_token.get_or_insert_default();
    item.supertraits.push(parse_quote!(::core::marker::Sized));
    item.supertraits.push(parse_quote!('static));
    item.items.push(TraitItem::Verbatim(quote! {
        /// The method names, separated by commas.
        const METHOD_NAMES: &'static str = #names;
        #[doc(hidden)]
        const DESCRIPTION: ::kenvat::ConstText = ::kenvat::ConstText::Literal(#description);
        /// Runs the method that `call` names, and returns false if this interface has no such method.
        #[inline]
        fn dispatch_method(this: &::kenvat::Shared<Self>, call: &mut ::kenvat::Call<'_>) -> ::kenvat::Result<bool> {
            #dispatch
            ::core::result::Result::Ok(false)
        }
    }));
    let typed_reference = generate_typed_reference(&item, &methods);
    Ok(quote! {
        #[allow(async_fn_in_trait, dead_code)]
        #item
        #typed_reference
    })
}

fn generate_typed_reference(item: &ItemTrait, methods: &[Method]) -> TokenStream {
    let (visibility, name) = (&item.vis, format_ident!("{}Ref", item.ident));
    let summary = format!("A reference to an object that is expected to implement [`{}`].", item.ident);
    let stubs = methods.iter().map(Method::generate_stub);
    quote! {
        #[doc = #summary]
        #[derive(Clone, Debug)]
        #visibility struct #name(pub ::kenvat::Reference);

        #[allow(dead_code)]
        impl #name { #(#stubs)* }

        impl ::core::ops::Deref for #name {
            type Target = ::kenvat::Reference;
            fn deref(&self) -> &::kenvat::Reference { &self.0 }
        }

        impl ::kenvat::Encode for #name {
            #[inline]
            fn encode(&self, encoder: &mut ::kenvat::Encoder<'_>) { ::kenvat::Encode::encode(&self.0, encoder) }
        }

        impl ::kenvat::EncodeAs<::kenvat::Reference> for &#name {}

        impl ::kenvat::Decode<'_> for #name {
            #[inline]
            fn decode(decoder: &mut ::kenvat::Decoder<'_>) -> ::kenvat::Result<Self> { decoder.read().map(Self) }
        }
    }
}
