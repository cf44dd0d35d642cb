//! `#[derive(Encode, Decode)]`.

use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::ext::IdentExt;
use syn::{Data, DataEnum, DeriveInput, Fields, Generics, Ident, Path, parse_quote};

use crate::syntax::format_type;

struct Options {
    crate_path: Path,
    is_compact: bool,
    is_extensible: bool,
}

fn parse_options(input: &DeriveInput) -> syn::Result<Options> {
    let mut options = Options { crate_path: parse_quote!(::kenvat), is_compact: false, is_extensible: false };
    for attribute in input.attrs.iter().filter(|attribute| attribute.path().is_ident("value")) {
        attribute.parse_nested_meta(|meta| {
            if meta.path.is_ident("crate") {
                options.crate_path = meta.value()?.parse()?;
            } else if meta.path.is_ident("compact") {
                options.is_compact = true;
            } else if meta.path.is_ident("extensible") {
                options.is_extensible = true;
            } else {
                return Err(meta.error("expected `compact`, `extensible` or `crate = path`"));
            }
            Ok(())
        })?;
    }
    Ok(options)
}

fn add_bounds(generics: &Generics, bound: &TokenStream) -> Generics {
    let mut generics = generics.clone();
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(parse_quote!(#bound));
    }
    generics
}

fn create_bindings(fields: &Fields) -> Vec<Ident> {
    (0..fields.len()).map(|index| format_ident!("field_{index}")).collect()
}

fn get_field_names(fields: &Fields) -> Vec<String> {
    fields.iter().filter_map(|field| Some(field.ident.as_ref()?.unraw().to_string())).collect()
}

pub fn derive_encode(input: &DeriveInput) -> syn::Result<TokenStream> {
    let options = parse_options(input)?;
    let crate_path = &options.crate_path;
    let create_arm = |path: TokenStream, fields: &Fields, body: TokenStream| {
        let (members, bindings) = (fields.members(), create_bindings(fields));
        quote!(#path { #(#members: #bindings),* } => { #body })
    };
    let arms = match &input.data {
        Data::Struct(data) => vec![create_arm(quote!(Self), &data.fields, encode_fields(&data.fields, &options))],
        Data::Enum(data) => Vec::from_iter(data.variants.iter().map(|variant| {
            let (identifier, name) = (&variant.ident, variant.ident.to_string().to_snake_case());
            let value = encode_fields(&variant.fields, &options);
            let body = match variant.fields {
                Fields::Unit => quote!(encoder.write_str(#name);),
                _ => quote!(encoder.begin_map(1); encoder.write_str(#name); #value),
            };
            create_arm(quote!(Self::#identifier), &variant.fields, body)
        })),
        Data::Union(_) => return Err(syn::Error::new_spanned(input, "a union cannot be encoded")),
    };
    let generics = add_bounds(&input.generics, &quote!(#crate_path::Encode));
    let (impl_generics, type_generics, where_clause) = generics.split_for_impl();
    let type_name = &input.ident;
    Ok(quote! {
        impl #impl_generics #crate_path::Encode for #type_name #type_generics #where_clause {
            fn encode(&self, encoder: &mut #crate_path::Encoder<'_>) {
                use #crate_path::Encode;
                match self { #(#arms)* }
            }
        }
    })
}

fn encode_fields(fields: &Fields, options: &Options) -> TokenStream {
    let (bindings, names, field_count) = (create_bindings(fields), get_field_names(fields), fields.len());
    let indexes: Vec<usize> = (0..field_count).collect();
    match fields {
        Fields::Named(_) if options.is_compact => quote! {
            let mut element_count = 0;
            #(if !Encode::is_absent(#bindings) { element_count = #indexes + 1; })*
            encoder.begin_array(element_count);
            #(if #indexes < element_count { Encode::encode(#bindings, encoder); })*
        },
        Fields::Named(_) => quote! {
            encoder.begin_map(#field_count #(- usize::from(Encode::is_absent(#bindings)))*);
            #(if !Encode::is_absent(#bindings) {
                encoder.write_str(#names);
                Encode::encode(#bindings, encoder);
            })*
        },
        // No field is the unit value, one field is that field, and more are a tuple.
        _ => quote!(Encode::encode(&(#(#bindings),*), encoder);),
    }
}

pub fn derive_decode(input: &DeriveInput) -> syn::Result<TokenStream> {
    let options = parse_options(input)?;
    let (crate_path, type_name) = (&options.crate_path, &input.ident);
    let body = match &input.data {
        Data::Struct(data) => decode_fields(&quote!(Self), &type_name.to_string(), &data.fields, &options),
        Data::Enum(data) => decode_variants(data, &options),
        Data::Union(_) => return Err(syn::Error::new_spanned(input, "a union cannot be decoded")),
    };
    let mut generics = add_bounds(&input.generics, &quote!(#crate_path::Decode<'payload>));
    let lifetimes = input.generics.lifetimes().map(|parameter| &parameter.lifetime);
    generics.params.insert(0, parse_quote!('payload: #(#lifetimes)+*));
    let (impl_generics, _, where_clause) = generics.split_for_impl();
    let type_generics = input.generics.split_for_impl().1;
    Ok(quote! {
        impl #impl_generics #crate_path::Decode<'payload> for #type_name #type_generics #where_clause {
            fn decode(decoder: &mut #crate_path::Decoder<'payload>) -> #crate_path::Result<Self> { #body }
        }
    })
}

fn define_schema(declaration: &str, names: &[String], options: &Options) -> TokenStream {
    let Options { crate_path, is_extensible, .. } = options;
    quote! {
        const SCHEMA: &#crate_path::Schema =
            &#crate_path::Schema { declaration: #declaration, names: &[#(#names),*], is_extensible: #is_extensible };
    }
}

fn decode_variants(data: &DataEnum, options: &Options) -> TokenStream {
    let names: Vec<String> = data.variants.iter().map(|variant| variant.ident.to_string().to_snake_case()).collect();
    let schema = define_schema(&names.join(" | "), &names, options);
    let arms = data.variants.iter().enumerate().map(|(index, variant)| {
        let identifier = &variant.ident;
        let value = decode_fields(&quote!(Self::#identifier), &names[index], &variant.fields, options);
        match variant.fields {
            Fields::Unit => quote!((#index, false) => Ok(Self::#identifier),),
            _ => quote!((#index, true) => { #value }),
        }
    });
    quote! {
        #schema
        match SCHEMA.read_variant(decoder)? {
            #(#arms)*
            (index, has_value) => Err(SCHEMA.create_variant_error(index, has_value)),
        }
    }
}

fn decode_fields(path: &TokenStream, type_name: &str, fields: &Fields, options: &Options) -> TokenStream {
    let (crate_path, members, bindings) = (&options.crate_path, fields.members(), create_bindings(fields));
    if !matches!(fields, Fields::Named(_)) {
        return quote! {
            let (#(#bindings),*) = decoder.read()?;
            Ok(#path { #(#members: #bindings),* })
        };
    }
    let names = get_field_names(fields);
    let declarations = names.iter().zip(fields).map(|(name, field)| format!("{name}: {}", format_type(&field.ty)));
    let declaration = format!("{type_name} {{ {} }}", Vec::from_iter(declarations).join(", "));
    let schema = define_schema(&declaration, &names, options);
    let indexes: Vec<usize> = (0..fields.len()).collect();
    quote! {
        #schema
        #(let mut #bindings = None;)*
        let mut reader = #crate_path::FieldReader::new(SCHEMA, decoder)?;
        while let Some(index) = reader.read_index(SCHEMA, decoder)? {
            match index {
                #(#indexes => #bindings = Some(SCHEMA.read_field(decoder, #indexes)?),)*
                _ => _ = decoder.skip_value()?,
            }
        }
        Ok(#path { #(#members: SCHEMA.require_field(#bindings, #indexes)?),* })
    }
}
