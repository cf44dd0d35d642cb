//! Names for references: an account's private names in its home, and the public directory on the root shard.

use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::StateKey;
use kenvat_protocol::tables::{DIRECTORY, NAMED_REFERENCES, PUBLISHED_REFERENCES, create_name_key};
use kenvat_protocol::{AccountId, ShardId};
use kenvat_shard_state::{Failure, Value, check_quota};
use serde::{Deserialize, Serialize};

use super::arguments::Name;
use super::paging::Cursor;
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL, data_map};

#[derive(Serialize, Deserialize)]
pub struct NamedReference {
    pub name: String,
    pub reference: ObjectReference,
}

impl BuiltInObjects<'_, '_> {
    fn read_named_reference(
        &mut self,
        table: u8,
        scope: u64,
        name: &str,
    ) -> Result<(StateKey, ObjectReference), Failure> {
        let key = create_name_key(table, scope, name);
        match self.read_record(key)? {
            Some(NamedReference { reference, .. }) => Ok((key, reference)),
            None => Err(Failure::new_invalid_argument(format!("no reference is named {name:?}"))),
        }
    }

    /// Saves the `name, reference, replace?` arguments of `call` in the home's `table`.
    fn insert_name(&mut self, call: &Call<'_>, table: u8) -> Result<NamedReference, Failure> {
        let (Name(name), reference, may_replace): (_, _, Option<bool>) = call.decode_arguments()?;
        let account = call.owner_account();
        let key = create_name_key(table, account.0, &name);
        if !self.has_record(key)? {
            let mut record = self.read_account(account)?;
            record.name_count += 1;
            let quotas = self.get_quotas(account)?;
            check_quota!(quotas.max_names, record.name_count)?;
            self.save_account(account, &record);
        } else if may_replace != Some(true) {
            let reason = format!("the name {name:?} is taken; choose another, or pass true for `replace`");
            return Err(Failure::new_invalid_argument(reason));
        }
        let entry = NamedReference { name, reference };
        self.services.overlay.put_record(key, &entry);
        Ok(entry)
    }

    /// Deletes the `name` argument of `call` from the home's `table`.
    fn remove_name(&mut self, call: &Call<'_>, table: u8) -> Result<(), Failure> {
        let (Name(name),) = call.decode_arguments()?;
        let account = call.owner_account();
        let (key, _) = self.read_named_reference(table, account.0, &name)?;
        let mut record = self.read_account(account)?;
        record.name_count -= 1;
        self.save_account(account, &record);
        self.services.overlay.delete(key);
        Ok(())
    }

    pub(super) fn get_directory_path(&mut self, account: AccountId, name: &str) -> Result<String, Failure> {
        Ok(format!("{}/{name}", self.read_account(account)?.name))
    }

    pub(super) fn insert_directory_entry(&mut self, entry: NamedReference) -> MethodResult {
        self.services.overlay.put_record(create_name_key(DIRECTORY, 0, &entry.name), &entry);
        Ok(Outcome::Reply(Value::from_data(entry.name)))
    }

    pub(super) fn remove_directory_entry(&mut self, path: &str) -> MethodResult {
        self.services.overlay.delete(create_name_key(DIRECTORY, 0, path));
        REPLY_NULL
    }

    pub(super) fn read_directory_entry(&mut self, path: &str) -> MethodResult {
        let (_, reference) = self.read_named_reference(DIRECTORY, 0, path)?;
        if let Some(owner) = self.find_named_account(path.split('/').next().unwrap_or_default())? {
            self.services.check_account_enabled(owner.account, self.context)?;
        }
        Ok(Outcome::Reply(Value::Reference(reference)))
    }

    pub(super) fn list_directory_entries(&mut self, cursor: Cursor) -> MethodResult {
        self.list_page(
            DIRECTORY,
            0,
            cursor,
            |entry: NamedReference| data_map!(path: entry.name, vat: entry.reference.vat.get_ledger_vat().0),
        )
    }
}

pub fn set_reference(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    objects.insert_name(call, NAMED_REFERENCES)?;
    REPLY_NULL
}

pub fn get_reference(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (Name(name),) = call.decode_arguments()?;
    let (_, reference) = objects.read_named_reference(NAMED_REFERENCES, call.owner_account().0, &name)?;
    Ok(Outcome::Reply(Value::Reference(reference)))
}

pub fn remove_reference(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    objects.remove_name(call, NAMED_REFERENCES)?;
    REPLY_NULL
}

pub fn list_references(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    objects.list_page(
        NAMED_REFERENCES,
        call.owner_account().0,
        cursor,
        |entry: NamedReference| data_map!(name: entry.name, vat: entry.reference.vat.get_ledger_vat().0),
    )
}

pub fn publish_reference(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    objects.admit_request(call, ShardId::ROOT)?;
    let mut entry = objects.insert_name(call, PUBLISHED_REFERENCES)?;
    entry.name = objects.get_directory_path(call.owner_account(), &entry.name)?;
    objects.forward_call(call, ShardId::ROOT, &PeerRequest::Publish(entry))
}

pub fn unpublish_reference(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let ((Name(name),), account) = (call.decode_arguments()?, call.owner_account());
    let path = objects.get_directory_path(account, &name)?;
    if !objects.has_record(create_name_key(PUBLISHED_REFERENCES, account.0, &name))? {
        // An earlier call may still be on its way to the directory. This lookup follows it, and gives the error.
        objects.admit_request(call, ShardId::ROOT)?;
        return objects.forward_call(call, ShardId::ROOT, &PeerRequest::LookUp { path });
    }
    // Each removal follows an admitted `publish`, so it needs no admission.
    objects.remove_name(call, PUBLISHED_REFERENCES)?;
    objects.forward_call(call, ShardId::ROOT, &PeerRequest::Unpublish { path })
}

pub fn look_up_path(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (path,) = call.decode_arguments()?;
    objects.admit_request(call, ShardId::ROOT)?;
    objects.forward_call(call, ShardId::ROOT, &PeerRequest::LookUp { path })
}

pub fn list_directory(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    objects.admit_request(call, ShardId::ROOT)?;
    objects.forward_call(call, ShardId::ROOT, &PeerRequest::ListDirectory(cursor))
}
