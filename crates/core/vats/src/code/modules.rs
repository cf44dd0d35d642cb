//! The shard's modules, stored by hash with a reference count, so that a failover needs nothing from elsewhere.

use bytes::Bytes;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{AccountId, CodeHash, Status, tables};
use kenvat_shard_state::Refusal;

use crate::runtime::HashedCode;
use crate::state::keys::get_module_key;
use crate::{Shared, VatContext, Vats};

fn get_module_bytes_key(account: AccountId) -> StateKey {
    StateKey::new(tables::MODULE_BYTES, [account.0, 0, 0])
}

impl Vats {
    /// Stores `code` under its `hash`, and holds it until a matching [`Self::release_module`]. It is validated by
    /// [`Self::validate_module`], or by the spawn or upgrade that uses it.
    pub fn store_module(&mut self, hash: CodeHash, code: Bytes, context: &mut VatContext) -> Result<(), StateError> {
        self.shared.insert_module(HashedCode { hash, code }, context).map(drop)
    }

    /// Deletes the module unless a vat, an upgrade or another [`Self::store_module`] holds it.
    pub fn release_module(&mut self, hash: CodeHash, context: &mut VatContext) -> Result<(), StateError> {
        self.shared.release_module(hash, context)
    }

    pub fn has_module(&self, hash: CodeHash, context: &mut VatContext) -> Result<bool, StateError> {
        Ok(self.shared.read_reference_count(hash, context)? > 0)
    }

    pub fn read_module(&self, hash: CodeHash, context: &mut VatContext) -> Result<Option<Bytes>, StateError> {
        self.shared.read_module(hash, context)
    }

    pub fn is_module_charged(&self, hash: CodeHash, context: &mut VatContext) -> Result<bool, StateError> {
        Ok(self.shared.overlay.read_bytes(context.state, get_module_key(tables::MODULE_CHARGES, hash))?.is_some())
    }

    /// Charges `account` for a stored, uncharged module until that is deleted.
    pub fn charge_module(
        &mut self,
        hash: CodeHash,
        account: AccountId,
        size_bytes: u64,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        let total_bytes = self.read_module_bytes(account, context)? + size_bytes;
        self.shared.save_module_bytes(account, total_bytes, context)?;
        self.shared.overlay.put_record(get_module_key(tables::MODULE_CHARGES, hash), &(account, size_bytes));
        Ok(())
    }

    /// Returns the total size of the modules for which `account` is charged.
    pub fn read_module_bytes(&self, account: AccountId, context: &mut VatContext) -> Result<u64, StateError> {
        self.shared.read_module_bytes(account, context)
    }
}

impl Shared {
    fn read_module_bytes(&self, account: AccountId, context: &mut VatContext) -> Result<u64, StateError> {
        Ok(self.overlay.read_record(context.state, get_module_bytes_key(account))?.unwrap_or(0))
    }

    fn save_module_bytes(
        &mut self,
        account: AccountId,
        total_bytes: u64,
        context: &mut VatContext,
    ) -> Result<(), StateError> {
        self.overlay.put_record(get_module_bytes_key(account), &total_bytes);
        self.accounts.load_account(account, context.state)?;
        self.accounts.modify_allocation(account).disk.module_bytes = total_bytes;
        Ok(())
    }

    fn remove_module_charge(&mut self, hash: CodeHash, context: &mut VatContext) -> Result<(), StateError> {
        let key = get_module_key(tables::MODULE_CHARGES, hash);
        if let Some((account, size_bytes)) = self.overlay.read_record::<(AccountId, u64)>(context.state, key)? {
            let total_bytes = self.read_module_bytes(account, context)? - size_bytes;
            self.save_module_bytes(account, total_bytes, context)?;
            self.overlay.delete(key);
        }
        Ok(())
    }

    fn read_reference_count(&self, hash: CodeHash, context: &mut VatContext) -> Result<u64, StateError> {
        Ok(self.overlay.read_record(context.state, get_module_key(tables::MODULE_COUNTS, hash))?.unwrap_or(0))
    }

    pub fn read_module(&self, hash: CodeHash, context: &mut VatContext) -> Result<Option<Bytes>, StateError> {
        self.overlay.read_bytes(context.state, get_module_key(tables::MODULE_CODE, hash))
    }

    /// Adds a reference to `module`, and stores it if that is the first.
    pub fn insert_module(&mut self, module: HashedCode, context: &mut VatContext) -> Result<CodeHash, StateError> {
        if self.retain_module(module.hash, context)?.is_err() {
            self.overlay.put_bytes(get_module_key(tables::MODULE_CODE, module.hash), module.code);
            self.overlay.put_record(get_module_key(tables::MODULE_COUNTS, module.hash), &1_u64);
        }
        Ok(module.hash)
    }

    /// Adds a reference to a stored module.
    pub fn retain_module(
        &mut self,
        hash: CodeHash,
        context: &mut VatContext,
    ) -> Result<Result<(), Refusal>, StateError> {
        let reference_count = self.read_reference_count(hash, context)?;
        if reference_count == 0 {
            let reason = format!("module {hash} is not stored on shard {}", self.shard);
            return Ok(Err(Refusal::new(Status::InvalidArgument, reason)));
        }
        self.overlay.put_record(get_module_key(tables::MODULE_COUNTS, hash), &(reference_count + 1));
        Ok(Ok(()))
    }

    pub fn release_module(&mut self, hash: CodeHash, context: &mut VatContext) -> Result<(), StateError> {
        let count_key = get_module_key(tables::MODULE_COUNTS, hash);
        match self.read_reference_count(hash, context)? {
            0 => {}
            1 => {
                self.remove_module_charge(hash, context)?;
                self.overlay.delete(count_key);
                self.overlay.delete(get_module_key(tables::MODULE_CODE, hash));
                self.overlay.delete(get_module_key(tables::MODULE_INTERFACES, hash));
            }
            reference_count => self.overlay.put_record(count_key, &(reference_count - 1)),
        }
        Ok(())
    }
}
