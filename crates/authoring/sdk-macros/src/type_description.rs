//! The definition of a derived type, for the `kenvat.types` section of `docs/abi.md`.

use heck::ToSnakeCase;
use proc_macro2::{Literal, TokenStream};
use quote::quote;
use syn::ext::IdentExt;
use syn::{Data, DeriveInput, Field, Fields};

use crate::syntax::{extract_summary, format_type};

fn format_field_name(field: &Field) -> Option<String> {
    Some(field.ident.as_ref()?.unraw().to_string())
}

/// Formats `fields` as they are encoded. `is_positional` says that named ones are accepted only as an array.
fn format_fields(fields: &Fields, is_positional: bool) -> String {
    let format_field =
        |field: &Field| format_field_name(field).map_or(String::new(), |name| name + ": ") + &format_type(&field.ty);
    let list = Vec::from_iter(fields.iter().map(format_field)).join(", ");
    match fields {
        Fields::Named(_) if is_positional => format!("[{list}]"),
        Fields::Named(_) => format!("{{ {list} }}"),
        _ if fields.len() == 1 => list,
        _ => format!("({list})"),
    }
}

fn format_definition(input: &DeriveInput, is_positional: bool) -> String {
    let parameters = Vec::from_iter(input.generics.type_params().map(|parameter| parameter.ident.to_string()));
    let suffix = if parameters.is_empty() { String::new() } else { format!("<{}>", parameters.join(", ")) };
    let mut line = String::new();
    let mut definition = write_json::object(&mut line);
    definition.string("type", &format!("{}{suffix}", input.ident)).string("doc", &extract_summary(&input.attrs));
    match &input.data {
        Data::Struct(data) if matches!(data.fields, Fields::Named(_)) && !is_positional => {
            let mut fields = definition.array("fields");
            for field in &data.fields {
                let name = format_field_name(field).unwrap_or_default();
                fields.object().string("name", &name).string("type", &format_type(&field.ty));
            }
        }
        Data::Struct(data) => _ = definition.array("variants").string(&format_fields(&data.fields, is_positional)),
        Data::Enum(data) => {
            let mut variants = definition.array("variants");
            for variant in &data.variants {
                let name = variant.ident.to_string().to_snake_case();
                variants.string(&match &variant.fields {
                    Fields::Unit => format!("\"{name}\""),
                    fields => format!("{{ {name}: {} }}", format_fields(fields, is_positional)),
                });
            }
        }
        Data::Union(_) => {}
    }
    drop(definition);
    line + "\n"
}

/// Returns an item that appends the definition of `input` to the section, which takes no space in the heap.
pub fn emit_definition(input: &DeriveInput, is_positional: bool) -> TokenStream {
    let line = format_definition(input, is_positional);
    let (bytes, length) = (Literal::byte_string(line.as_bytes()), line.len());
    quote! {
        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[unsafe(link_section = "kenvat.types")]
            static DEFINITION: [u8; #length] = *#bytes;
        };
    }
}
