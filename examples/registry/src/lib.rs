//! Stores bytes and references under string keys, so that sessions can hand them to each other. It is upgradable.
#![no_std]

extern crate alloc;

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use kenvat::{ByteString, Reference, Result, StateReader, StateWriter, Upgrade};

type Entry = (ByteString, Vec<Reference>);

#[derive(Default)]
struct Registry {
    entries: BTreeMap<String, Entry>,
}

#[kenvat::object]
impl Registry {
    /// Stores an entry, and drops the references of the one that it replaces.
    pub fn put(&mut self, key: String, data: ByteString, references: Vec<Reference>) {
        self.entries.insert(key, (data, references));
    }

    pub fn get(&self, key: &str) -> Option<&Entry> {
        self.entries.get(key)
    }

    pub fn remove(&mut self, key: &str) {
        self.entries.remove(key);
    }
}

impl Upgrade for Registry {
    async fn export_state(&self, writer: &mut StateWriter) {
        writer.write_sequence(&self.entries).await;
    }

    async fn import_state(reader: &mut StateReader) -> Result<Self> {
        let mut entries = BTreeMap::new();
        while let Some((key, entry)) = reader.read_element().await? {
            entries.insert(key, entry);
        }
        Ok(Self { entries })
    }
}

kenvat::export_contract!(Registry: Default + Upgrade);
