use super::*;
use crate::manifest::{ShardManifest, encode_file};

#[test]
fn requires_a_source_of_credentials() {
    assert!(check_credentials(&AmazonS3Builder::new()).unwrap_err().to_string().contains("AWS_ACCESS_KEY_ID"));
    assert!(check_credentials(&AmazonS3Builder::new().with_config(AmazonS3ConfigKey::RoleArn, "role")).is_err());
    assert!(check_credentials(&AmazonS3Builder::new().with_access_key_id("key")).is_ok());
}

#[tokio::test]
async fn backup_fails_if_its_directory_was_moved_away_meanwhile() {
    let (directory, id) = (tempfile::tempdir().unwrap(), [7; 8]);
    let location = directory.path().join("backup");
    let store = BackupStore::create(location.to_str().unwrap()).unwrap();
    let first_part = store.write_part(id, ShardId(1), 0, vec![1]).await.unwrap();
    std::fs::rename(&location, directory.path().join("archive")).unwrap();
    let parts = vec![first_part, store.write_part(id, ShardId(1), 1, vec![2]).await.unwrap()];
    let shards = vec![ShardManifest { position: Default::default(), parts }];
    let manifest =
        Manifest { id, kenvat_version: String::new(), unix_time_s: 0, admin_token_generation: 0, shards, loss: None };
    assert!(store.write_manifest(&manifest).await.unwrap_err().to_string().contains("shard-00001.000000"));
}

#[tokio::test]
async fn writes_nothing_of_an_archive_into_its_empty_mount_point() {
    let directory = tempfile::tempdir().unwrap();
    let store = BackupStore::open(directory.path().to_str().unwrap()).unwrap();
    for mode in [WriteMode::Paced, WriteMode::Replace] {
        assert!(store.put_archive_object("shard-00001/parts/1-1/000000", vec![1].into(), mode).await.is_err());
    }
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[tokio::test]
async fn listing_ignores_foreign_files() {
    use std::os::unix::ffi::OsStrExt;

    let directory = tempfile::tempdir().unwrap();
    let store = BackupStore::open(directory.path().to_str().unwrap()).unwrap();
    std::fs::create_dir(directory.path().join(COPIES_NAME)).unwrap();
    for parent in [directory.path().to_owned(), directory.path().join(COPIES_NAME)] {
        for name in [&b"Icon\r"[..], b"caf\xe9", b"._1-00000000.json", b"1-2"] {
            std::fs::write(parent.join(std::ffi::OsStr::from_bytes(name)), "foreign").unwrap();
        }
        std::os::unix::fs::symlink("absent", parent.join("latest")).unwrap();
    }
    let listing = store.list_directory("").await.unwrap();
    assert_eq!((listing.objects, listing.directories), (vec![("1-2".to_owned(), 7)], vec![COPIES_NAME.to_owned()]));
    assert!(store.read_node_copies().await.unwrap().is_empty());
}

/// Writes a backup whose only shard has two parts.
async fn write_backup(store: &BackupStore) -> Manifest {
    let (id, mut parts) = ([7; 8], Vec::new());
    for index in 0..2 {
        parts.push(store.write_part(id, ShardId(1), index, Vec::new()).await.unwrap());
    }
    let shards = vec![ShardManifest { position: Default::default(), parts }];
    let manifest =
        Manifest { id, kenvat_version: String::new(), unix_time_s: 0, admin_token_generation: 0, shards, loss: None };
    store.write_manifest(&manifest).await.map(|()| manifest).unwrap()
}

fn create_key() -> Option<EncryptionKey> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "ab".repeat(32)).unwrap();
    Some(EncryptionKey::load(file.path()).unwrap())
}

#[tokio::test]
async fn key_refuses_an_unencrypted_backup_collection_or_archive() {
    let store = BackupStore::new_in_memory();
    let manifest = write_backup(&store).await;
    crate::archive::Archive::create(&store, 1).await.unwrap();
    let store = store.with_key(create_key());
    for error in [
        store.read_manifest().await.err(),
        store.read_part(manifest.id, ShardId(1), 0, &manifest.shards[0].parts[0]).await.err(),
        crate::archive::Archive::find(&store).await.err(),
    ] {
        assert!(format!("{:#}", error.expect("the key has accepted plain text")).contains("is not encrypted"));
    }
}

#[tokio::test]
async fn key_reads_the_unsigned_manifest_of_release_0_4_0() {
    let store = BackupStore::new_in_memory().with_key(create_key());
    let mut manifest = write_backup(&store).await;
    let name = get_part_name(manifest.id, ShardId(1), 0);
    let contents = store.key().unwrap().encrypt_with_salt(&name, Vec::new(), [1; 32]);
    manifest.shards[0].parts = vec![describe_part(&contents, true)];
    for (name, contents) in [(&*name, contents), (MANIFEST_NAME, encode_file(&manifest).unwrap())] {
        store.write_object(name, contents.into(), WriteMode::Replace).await.unwrap();
    }
    assert_eq!(store.read_manifest().await.unwrap(), manifest);
}

#[tokio::test]
async fn key_refuses_a_manifest_that_was_written_without_it() {
    let store = BackupStore::new_in_memory().with_key(create_key());
    let mut manifest = write_backup(&store).await;
    assert_eq!(store.read_manifest().await.unwrap(), manifest);
    let mut file: serde_json::Value =
        serde_json::from_slice(&store.read_object(MANIFEST_NAME).await.unwrap().unwrap()).unwrap();
    manifest.shards[0].parts.pop();
    let unsigned_file: serde_json::Value = serde_json::from_slice(&encode_file(&manifest).unwrap()).unwrap();
    for field in ["sha256", "backup"] {
        file[field] = unsigned_file[field].clone();
    }
    for file in [file, unsigned_file] {
        store.write_with_retries(MANIFEST_NAME, file.to_string().into(), WriteMode::Replace).await.unwrap();
        let error = store.read_manifest().await.expect_err("the key has accepted a manifest without a part");
        assert!(format!("{error:#}").contains("was changed"), "{error:#}");
    }
}

#[test]
fn names_an_invalid_location() {
    for location in ["ftp://host/path", "s3://", "/missing/directory"] {
        assert!(BackupStore::open(location).err().unwrap().to_string().contains(location));
    }
}
