mod compatibility;
mod damage;
mod disk_ids;
mod harness;
mod kept_files;
mod limits;
mod model;
