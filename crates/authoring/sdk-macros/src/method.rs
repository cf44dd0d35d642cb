//! A callable method: its dispatch code, its typed stub and its description.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Attribute, FnArg, Ident, Pat, ReturnType, Signature, Type, parse_quote};

use crate::syntax::{extract_summary, find_type_argument, format_type};

pub struct Method {
    identifier: Ident,
    summary: String,
    is_async: bool,
    is_urgent: bool,
    /// The expressions that are passed to the Rust function, including the receiver and the right to reply.
    call_arguments: Vec<TokenStream>,
    /// The parameters that are decoded from the payload.
    parameters: Vec<(Ident, Type)>,
    has_reply_parameter: bool,
    returns_result: bool,
    /// The type of a successful reply.
    reply_type: Type,
}

fn create_receiver(signature: &Signature) -> syn::Result<Option<TokenStream>> {
    match signature.inputs.first() {
        Some(FnArg::Receiver(receiver)) if signature.asyncness.is_some() || receiver.reference.is_none() => {
            let message = "expected `this: Shared<Self>`; `&self` and `&mut self` are for methods that are not async";
            Err(syn::Error::new_spanned(receiver, message))
        }
        Some(FnArg::Receiver(receiver)) if receiver.mutability.is_some() => Ok(Some(quote!(&mut *this.borrow_mut()))),
        Some(FnArg::Receiver(_)) => Ok(Some(quote!(&*this.borrow()))),
        Some(FnArg::Typed(first)) if find_type_argument(&first.ty, "Shared").is_some() => {
            Ok(Some(quote!(this.clone())))
        }
        _ => Ok(None),
    }
}

/// `#[urgent]` on a method of an interface makes its stub call `Request::mark_urgent`.
pub fn is_urgent_attribute(attribute: &Attribute) -> bool {
    attribute.path().is_ident("urgent")
}

fn format_name(identifier: &Ident) -> String {
    identifier.unraw().to_string().trim_start_matches('_').to_owned()
}

fn create_binding(index: usize) -> Ident {
    format_ident!("argument_{index}")
}

/// Replaces the types that only say how the receiver decodes a value by the type that the sender encodes.
fn get_wire_type(parameter_type: &Type) -> Type {
    let list_type = find_type_argument(parameter_type, "List").map(|element| parse_quote!(Vec<#element>));
    let is_borrowed = quote!(#parameter_type).to_string().contains('\'');
    let wire_type = list_type.or_else(|| find_type_argument(parameter_type, "Encoded"));
    wire_type.filter(|_| is_borrowed).unwrap_or_else(|| parameter_type.clone())
}

impl Method {
    /// Returns `None` for an associated function that has no receiver.
    pub fn parse(signature: &Signature, attributes: &[Attribute]) -> syn::Result<Option<Self>> {
        let Some(receiver) = create_receiver(signature)? else { return Ok(None) };
        let return_type = match &signature.output {
            ReturnType::Default => parse_quote!(()),
            ReturnType::Type(_, return_type) => (**return_type).clone(),
        };
        let success_type = find_type_argument(&return_type, "Result");
        let mut method = Self {
            identifier: signature.ident.clone(),
            summary: extract_summary(attributes),
            is_async: signature.asyncness.is_some(),
            is_urgent: attributes.iter().any(is_urgent_attribute),
            call_arguments: vec![receiver],
            parameters: Vec::new(),
            has_reply_parameter: false,
            returns_result: success_type.is_some(),
            reply_type: success_type.unwrap_or(return_type),
        };
        signature.inputs.iter().skip(1).try_for_each(|input| method.add_parameter(input))?;
        Ok(Some(method))
    }

    fn add_parameter(&mut self, input: &FnArg) -> syn::Result<()> {
        let create_error = || syn::Error::new_spanned(input, "expected a parameter of the form `name: Type`");
        let FnArg::Typed(parameter) = input else { return Err(create_error()) };
        let Pat::Ident(pattern) = &*parameter.pat else { return Err(create_error()) };
        if let Type::Reference(reference) = &*parameter.ty
            && let Some(reply_type) = find_type_argument(&reference.elem, "Reply")
        {
            (self.has_reply_parameter, self.reply_type) = (true, reply_type);
            self.call_arguments.push(quote!(&mut reply));
        } else {
            let binding = create_binding(self.parameters.len());
            self.call_arguments.push(quote!(#binding));
            self.parameters.push((pattern.ident.clone(), (*parameter.ty).clone()));
        }
        Ok(())
    }

    fn describe_parameters(&self) -> impl Iterator<Item = (String, String)> {
        self.parameters.iter().map(|(name, full_type)| (format_name(name), format_type(&get_wire_type(full_type))))
    }

    /// Returns the method's line in the `kenvat.interface` section.
    fn format_description(&self, interface_name: &str) -> String {
        let mut line = String::new();
        let mut description = write_json::object(&mut line);
        description.string("doc", &self.summary).string("interface", interface_name);
        let mut parameters = description.string("method", &format_name(&self.identifier)).array("parameters");
        for (name, type_name) in self.describe_parameters() {
            parameters.object().string("name", &name).string("type", &type_name);
        }
        drop(parameters);
        description.string("result", &format_type(&self.reply_type));
        drop(description);
        line + "\n"
    }

    /// Returns statements that call the Rust function and answer `call`.
    fn generate_invocation(&self, owner: &TokenStream) -> TokenStream {
        let Self { identifier, call_arguments, .. } = self;
        let invocation = quote!(#owner::#identifier(#(#call_arguments),*));
        let convert_output = |output: &TokenStream| match self.returns_result {
            true => quote!(#output.map_err(::kenvat::__private::convert_method_error)),
            false => quote!(::core::result::Result::Ok(#output)),
        };
        let (result, async_result) = (convert_output(&invocation), convert_output(&quote!(output)));
        match (self.is_async, self.has_reply_parameter) {
            // The result may borrow from the receiver, so it is sent within the same statement.
            (false, false) => quote!(::kenvat::__private::answer_call(#result, call);),
            (false, true) => quote! {
                let mut reply = call.take_reply();
                let result: ::kenvat::Result = #result;
                if let ::core::result::Result::Err(error) = result {
                    ::kenvat::__private::fail_call(&mut reply, error);
                }
            },
            (true, false) => quote! {
                let mut reply = call.take_reply();
                ::kenvat::__private::spawn_method(#invocation, move |output| match #async_result {
                    ::core::result::Result::Ok(value) => reply.send_result(::core::result::Result::Ok(value)),
                    ::core::result::Result::Err(error) => ::kenvat::__private::fail_async_call(&mut reply, error),
                });
            },
            (true, true) => quote! {
                let (this, mut reply) = (this.clone(), call.take_reply());
                let future = async move {
                    let output = #invocation.await;
                    let result: ::kenvat::Result = #async_result;
                    if let ::core::result::Result::Err(error) = result {
                        ::kenvat::__private::fail_async_call(&mut reply, error);
                    }
                };
                ::kenvat::__private::spawn_method(future, ::core::mem::drop);
            },
        }
    }

    fn generate_dispatch(&self, owner: &TokenStream) -> TokenStream {
        let name = format_name(&self.identifier);
        let declarations = self.describe_parameters().map(|(name, type_name)| format!("{name}: {type_name}"));
        let declaration = format!("{name}({})", Vec::from_iter(declarations).join(", "));
        let names = self.describe_parameters().map(|(name, _)| name);
        let reads = self.parameters.iter().enumerate().map(|(index, (_, parameter_type))| {
            let (binding, arguments) = (create_binding(index), quote!(&mut call.arguments, #index, argument_count));
            // The span makes a missing `Decode` implementation point at the parameter.
            let function = quote_spanned!(parameter_type.span()=> read_element::<#parameter_type>);
            quote!(let #binding = SCHEMA.#function(#arguments)?;)
        });
        let invocation = self.generate_invocation(owner);
        quote! {
            if call.has_method(#name) {
                return ::kenvat::__private::run_method(this, call, |this, call| {
                    const SCHEMA: &::kenvat::Schema =
                        &::kenvat::Schema { declaration: #declaration, names: &[#(#names),*], is_extensible: false };
                    let argument_count = SCHEMA.begin_elements(&mut call.arguments)?;
                    #(#reads)*
                    call.arguments.expect_end()?;
                    #invocation
                    ::core::result::Result::Ok(())
                });
            }
        }
    }

    /// Returns the method of a typed reference that builds a request.
    pub fn generate_stub(&self) -> TokenStream {
        let Self { identifier, summary, reply_type, .. } = self;
        let name = format_name(identifier);
        let parameters = self.parameters.iter().map(|(name, parameter_type)| {
            let wire_type = get_wire_type(parameter_type);
            if quote!(#wire_type).to_string().contains(['&', '\'']) {
                return quote!(#name: #wire_type);
            }
            match find_type_argument(&wire_type, "Vec") {
                Some(element) => quote!(#name: impl ::kenvat::EncodeAs<::kenvat::__private::Vec<#element>>),
                None => quote!(#name: impl ::kenvat::EncodeAs<#wire_type>),
            }
        });
        let names = self.parameters.iter().map(|(name, _)| name);
        let arguments = if self.parameters.is_empty() { quote!(::kenvat::NoArguments) } else { quote!((#(#names,)*)) };
        let urgency = self.is_urgent.then(|| quote!(.mark_urgent()));
        quote! {
            #[doc = #summary]
            #[inline]
            pub fn #identifier(&self, #(#parameters),*) -> ::kenvat::Request<'_, impl ::kenvat::Encode, #reply_type> {
                self.0.create_request(#name, #arguments) #urgency
            }
        }
    }
}

/// The generated parts that serve a list of methods.
pub struct MethodTable {
    /// The names, separated by commas.
    pub names: String,
    /// JSON Lines.
    pub description: String,
    /// Statements over `this` and `call` that return `Result<bool>` if a method matches.
    pub dispatch: TokenStream,
}

impl MethodTable {
    /// `owner` is the path through which the functions are called.
    pub fn new(interface_name: &str, owner: &TokenStream, methods: &[Method]) -> Self {
        Self {
            names: Vec::from_iter(methods.iter().map(|method| format_name(&method.identifier))).join(", "),
            description: methods.iter().map(|method| method.format_description(interface_name)).collect(),
            dispatch: methods.iter().map(|method| method.generate_dispatch(owner)).collect(),
        }
    }
}
