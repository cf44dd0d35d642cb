//! `#[kenvat::object]` and `#[kenvat::facet]`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{ImplItem, ItemImpl, Path, Visibility};

use crate::async_method::capture_arguments_in_place;
use crate::method::{Method, MethodTable};
use crate::syntax::format_type;

pub fn expand_object(mut item: ItemImpl, mut interfaces: Vec<Path>) -> syn::Result<TokenStream> {
    if !item.generics.params.is_empty() {
        return Err(syn::Error::new_spanned(&item.generics, "an object cannot have generic parameters"));
    }
    interfaces.extend(item.trait_.as_ref().map(|(_, path, _)| path.clone()));
    let mut methods = Vec::new();
    for impl_item in &mut item.items {
        let ImplItem::Fn(function) = impl_item else { continue };
        if matches!(function.vis, Visibility::Public(_)) {
            methods.extend(Method::parse(&function.sig, &function.attrs)?);
        }
        capture_arguments_in_place(function);
    }
    let self_type = &item.self_ty;
    let MethodTable { names, description, dispatch } =
        MethodTable::new(&format_type(self_type), &quote!(Self), &methods);
    Ok(quote! {
        #item

        impl ::kenvat::Object for #self_type {
            const METHOD_LISTS: &'static [&'static str] = &[#names #(, <Self as #interfaces>::METHOD_NAMES)*];

            #[inline]
            fn dispatch_call(this: &::kenvat::Shared<Self>, call: &mut ::kenvat::Call<'_>) -> ::kenvat::Result<bool> {
                #dispatch
                ::core::result::Result::Ok(#(<Self as #interfaces>::dispatch_method(this, call)? ||)* false)
            }
        }

        ::kenvat::__emit_description!(::kenvat::ConstText::Literal(#description));
        #(::kenvat::__emit_description!(<#self_type as #interfaces>::DESCRIPTION);)*
    })
}

pub fn expand_facet(item: &ItemImpl) -> syn::Result<TokenStream> {
    let Some((_, interface, _)) = &item.trait_ else {
        return Err(syn::Error::new_spanned(&item.self_ty, "expected `impl Interface for Type`"));
    };
    let self_type = &item.self_ty;
    Ok(quote! {
        #item
        ::kenvat::__emit_description!(<#self_type as #interface>::DESCRIPTION);
    })
}
