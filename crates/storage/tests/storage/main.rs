mod compatibility;
mod damage;
mod harness;
mod limits;
mod model;
