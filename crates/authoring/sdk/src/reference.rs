//! References to objects.

use alloc::string::String;

use kenvat_abi::{ATTEST_METHOD, Handle, ROOT_OBJECT, Syscall};

use crate::syscall::{self, check_result, get_address, invoke_syscall};
use crate::{Decode, Decoder, Encode, Encoder, NoArguments, Request, Result, Role, ensure, get_own_vat};

/// The right to call one object. Dropping it frees its c-list slot, and sending it gives the receiver a copy.
#[derive(Debug)]
pub struct Reference(pub(crate) Handle);

/// What the kernel certifies about the code behind a reference.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct Attestation {
    pub role: String,
    /// The SHA-256 hash of the module, in hexadecimal.
    pub code_hash: String,
    pub is_upgradable: bool,
}

impl Reference {
    /// Returns a reference to this vat's root object.
    pub fn from_root() -> Self {
        Self::from_own_object(ROOT_OBJECT)
    }

    /// Returns a reference to the object of this vat that [`crate::Contract::dispatch_facet`] serves as `object_id`.
    #[inline]
    pub fn from_own_object(object_id: u64) -> Self {
        Self(Handle { kind: Handle::OWN, value: object_id })
    }

    /// Prepares an untyped call. `arguments` is a tuple, or [`NoArguments`].
    #[inline]
    pub fn create_request<'a, A: Encode, T>(&'a self, method: &'a str, arguments: A) -> Request<'a, A, T> {
        Request::new(self, method, arguments)
    }

    /// Returns the id of the vat that this reference points into. Equal ids attest the same vat.
    pub fn get_vat(&self) -> u64 {
        match self.0.kind {
            Handle::SLOT => invoke_syscall(Syscall::GetVatId, &[Handle::SLOT, self.0.value]).max(0) as u64,
            Handle::OWN => get_own_vat(),
            vat_id => vat_id,
        }
    }

    /// Returns whether the kernel attests that this reference points into a vat with `role`, such as a genuine ledger.
    pub fn has_role(&self, role: Role) -> bool {
        Role::from_vat_id(self.get_vat()) == Some(role)
    }

    /// Asks the target's kernel for the hash of its code.
    pub fn attest_code(&self) -> Request<'_, NoArguments, Attestation> {
        self.create_request(ATTEST_METHOD, NoArguments)
    }

    /// Returns a copy that permits only those of `methods` that this reference permits.
    pub fn restrict_methods(&self, methods: &[&str]) -> Result<Self> {
        // The kernel reads an empty list as no restriction, and a comma as a separator.
        let is_valid = !methods.is_empty() && methods.iter().all(|name| !name.is_empty() && !name.contains(','));
        ensure!(is_valid, InvalidArgument, "`methods` must list at least one name, and none empty or with a comma");
        self.attenuate(&methods.join(","), 0)
    }

    /// Returns a copy that stops working at `expiry_us`, in microseconds since the Unix epoch.
    pub fn restrict_expiry(&self, expiry_us: u64) -> Result<Self> {
        self.attenuate("", expiry_us.max(1))
    }

    fn attenuate(&self, method_list: &str, expiry_us: u64) -> Result<Self> {
        let list = method_list.as_bytes();
        let arguments = [self.0.kind, self.0.value, get_address(list), list.len() as u64, expiry_us];
        let slot = check_result(invoke_syscall(Syscall::Attenuate, &arguments), "attenuate")?;
        Ok(Self(Handle { kind: Handle::SLOT, value: slot }))
    }

    /// Returns the object id, if this reference points into this vat and permits `method` now.
    #[inline]
    pub fn resolve_own_object(&self, method: &str) -> Result<u64> {
        if self.0.kind == Handle::OWN { Ok(self.0.value) } else { syscall::resolve_own(self.0, method) }
    }
}

impl Clone for Reference {
    /// Takes another c-list slot, and panics if the account's quota has none left.
    fn clone(&self) -> Self {
        match self.0.kind {
            Handle::SLOT => self.attenuate("", 0).unwrap_or_else(|error| panic!("cannot clone a reference: {error}")),
            _ => Self(self.0),
        }
    }
}

impl Drop for Reference {
    #[inline]
    fn drop(&mut self) {
        syscall::drop_handle(self.0);
    }
}

impl Encode for Reference {
    #[inline]
    fn encode(&self, encoder: &mut Encoder<'_>) {
        encoder.write_handle(self.0);
    }
}

impl Decode<'_> for Reference {
    #[inline]
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        let handle = decoder.take_handle()?;
        ensure!(handle.kind & Handle::REPLY_FLAG == 0, InvalidArgument, "expected an object, found a right to reply");
        Ok(Self(handle))
    }
}
