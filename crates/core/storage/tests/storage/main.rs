mod compatibility;
mod damage;
mod damaged_metadata;
mod disk_ids;
mod harness;
mod kept_files;
mod limits;
mod model;
