//! Calls with Rust values as arguments and results, in the encoding that contracts use.

use kenvat_interface::{Decode, Decoder, Encode, Encoder, Handle, decode_payload};
use kenvat_protocol::session::ClientHandle;
use kenvat_protocol::{Status, VatId};

use crate::{Arguments, ClientError, PendingReply, Reference, Reply, Session};

scoped_tls::scoped_thread_local! {
    /// The reply that [`Reply::decode`] is decoding. A decoder carries only handles, and a reference needs its session.
    static DECODED_REPLY: Reply
}

/// An object of the client itself, as an argument. Calls to it arrive as events of the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnObject(pub u64);

impl Encode for OwnObject {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        encoder.write_handle(Handle { kind: Handle::OWN, value: self.0 });
    }
}

impl Encode for Reference {
    /// Records the session in the handle, for [`Session::encode_arguments`] to check.
    fn encode(&self, encoder: &mut Encoder<'_>) {
        encoder.write_handle(Handle { kind: self.session().id().0, value: self.slot() });
    }
}

impl Decode<'_> for Reference {
    fn decode(decoder: &mut Decoder<'_>) -> kenvat_interface::Result<Self> {
        let index = decoder.take_handle()?.value as usize;
        let reference = DECODED_REPLY.is_set().then(|| DECODED_REPLY.with(|reply| reply.get_reference(index).ok()));
        let create_error = || kenvat_interface::Error::new(Status::InvalidReference, "only a Reply has references");
        reference.flatten().ok_or_else(create_error)
    }
}

impl Session {
    /// Encodes a tuple of arguments, or [`kenvat_interface::NoArguments`].
    ///
    /// A reference of another session is rejected, because its slot would name a different object in this one.
    pub fn encode_arguments(&self, arguments: &(impl Encode + ?Sized)) -> Result<Arguments, ClientError> {
        let convert_handle = |handle: &Handle| match handle.kind {
            Handle::OWN => Ok(ClientHandle::Own(handle.value)),
            owner if VatId(owner) == self.id() => Ok(ClientHandle::Slot(handle.value)),
            owner => Err(ClientError::Rejected {
                status: Status::InvalidReference,
                message: format!("a reference of session {owner} cannot be sent through session {}", self.id()),
            }),
        };
        Encoder::run_on_stack(|encoder| {
            arguments.encode(encoder);
            let handles = encoder.handles().iter().map(convert_handle).collect::<Result<_, _>>()?;
            Ok(Arguments { payload: encoder.bytes().to_vec().into(), handles })
        })
    }
}

impl Reply {
    pub fn decode<T: for<'a> Decode<'a>>(&self) -> Result<T, ClientError> {
        let create_handle = |index| Handle { kind: Handle::SLOT, value: index as u64 };
        let mut handles: Vec<Handle> = (0..self.references.len()).map(create_handle).collect();
        DECODED_REPLY
            .set(self, || decode_payload(&self.payload, &mut handles))
            .map_err(ClientError::from_unexpected_reply)
    }
}

impl Reference {
    /// As [`Self::call`], with a tuple of arguments and a decoded result. The call is sent before the first poll.
    pub fn call_typed<T: for<'a> Decode<'a>>(
        &self,
        method: &str,
        arguments: &dyn Encode,
    ) -> impl Future<Output = Result<T, ClientError>> + Send + use<T> {
        self.submit_typed_call(method, arguments, false)
    }

    /// As [`Self::call_urgent`], with a tuple of arguments and a decoded result.
    pub fn call_typed_urgent<T: for<'a> Decode<'a>>(
        &self,
        method: &str,
        arguments: &dyn Encode,
    ) -> impl Future<Output = Result<T, ClientError>> + Send + use<T> {
        self.submit_typed_call(method, arguments, true)
    }

    fn submit_typed_call<T: for<'a> Decode<'a>>(
        &self,
        method: &str,
        arguments: &dyn Encode,
        is_urgent: bool,
    ) -> impl Future<Output = Result<T, ClientError>> + Send + use<T> {
        let pending_reply = match self.session().encode_arguments(arguments) {
            Ok(arguments) => self.submit_call(method, arguments, is_urgent),
            Err(error) => PendingReply::new(self.session().clone(), Err(error)),
        };
        async move { pending_reply.await?.decode() }
    }
}

/// Defines a typed [`Reference`] with one function for each method of the object.
///
/// ```
/// kenvat_client::define_object! {
///     /// A counter contract.
///     pub struct Counter {
///         fn add(increment: u64) -> u64;
///     }
/// }
///
/// async fn add_twice(counter: Counter) -> Result<u64, kenvat_client::ClientError> {
///     let (first_total, second_total) = (counter.add(1), counter.add(2)); // both are in flight
///     first_total.await?;
///     second_total.await
/// }
/// ```
#[macro_export]
macro_rules! define_object {
    ($(
        $(#[$meta:meta])*
        $visibility:vis struct $name:ident {
            $($(#[$method_meta:meta])* fn $method:ident($($argument:ident: $type:ty),* $(,)?) -> $result:ty;)*
        }
    )*) => {$(
        $(#[$meta])*
        #[derive(Clone, Debug)]
        $visibility struct $name(pub $crate::Reference);

        impl $name {$(
            $(#[$method_meta])*
            pub fn $method(
                &self,
                $($argument: $type),*
            ) -> impl ::core::future::Future<Output = ::core::result::Result<$result, $crate::ClientError>> + Send + use<> {
                let arguments: &[&dyn $crate::interface::Encode] = &[$(&$argument),*];
                self.0.call_typed::<$result>(stringify!($method), &arguments)
            }
        )*}

        impl $crate::interface::Encode for $name {
            fn encode(&self, encoder: &mut $crate::interface::Encoder<'_>) {
                $crate::interface::Encode::encode(&self.0, encoder);
            }
        }

        impl $crate::interface::Decode<'_> for $name {
            fn decode(decoder: &mut $crate::interface::Decoder<'_>) -> $crate::interface::Result<Self> {
                decoder.read().map(Self)
            }
        }
    )*};
}
