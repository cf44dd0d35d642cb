mod compatibility;
mod damage;
mod harness;
mod kept_files;
mod limits;
mod model;
