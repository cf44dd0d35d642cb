//! Notes in the store which objects a leader has found damaged, since a listing cannot show changed bytes.
//!
//! A note only says where to look. Each use reads the object again, so a faulty read or a repair hides no time.

use std::collections::BTreeSet;

use anyhow::Result;
use kenvat_protocol::ShardId;

use super::Archive;
use super::layout::get_shard_directory;
use crate::store::WriteMode;

/// A note's name is that of its object, with this in place of each slash.
const SEPARATOR: &str = ".";

fn get_note_directory(shard: ShardId) -> String {
    format!("{}/damaged", get_shard_directory(shard))
}

impl Archive<'_> {
    pub(super) async fn note_damage(&self, shard: ShardId, object_name: &str) -> Result<()> {
        let name = format!("{}/{}", get_note_directory(shard), object_name.replace('/', SEPARATOR));
        let contents = self.create_codec()?.encode_object(&name, &[]).into();
        self.store.put_archive_object(&name, contents, WriteMode::Replace).await
    }

    /// Returns the names of the noted objects that are still damaged.
    pub(super) async fn list_damaged_objects(&self, shard: ShardId) -> Result<BTreeSet<String>> {
        let (codec, mut names) = (self.create_checksum_codec(), BTreeSet::new());
        for (note, _) in self.list_directory(&get_note_directory(shard)).await?.objects {
            let name = note.replace(SEPARATOR, "/");
            let contents = self.store.read_object(&name).await?;
            if contents.is_some_and(|contents| codec.check_object(&name, &contents).is_err()) {
                names.insert(name);
            }
        }
        Ok(names)
    }

    /// Deletes the notes of the objects that are deleted or intact.
    pub(super) async fn delete_obsolete_notes(&self, shard: ShardId) -> Result<()> {
        let directory = get_note_directory(shard);
        let (notes, damaged_names) = (self.list_directory(&directory).await?, self.list_damaged_objects(shard).await?);
        for (note, _) in notes.objects.iter().filter(|(note, _)| !damaged_names.contains(&note.replace(SEPARATOR, "/")))
        {
            self.store.delete_object(&format!("{directory}/{note}")).await?;
        }
        Ok(())
    }
}
