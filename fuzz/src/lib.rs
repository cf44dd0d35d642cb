//! Set-up that the fuzz targets share. The sandbox's parts are those of its property tests.

#[path = "../../crates/core/sandbox/tests/sandbox/arbitrary_modules.rs"]
pub mod arbitrary_modules;
#[path = "../../crates/core/sandbox/tests/sandbox/fixture.rs"]
pub mod fixture;
#[path = "../../crates/core/sandbox/tests/sandbox/generator.rs"]
mod generator;
pub mod market;
#[path = "../../crates/core/sandbox/tests/sandbox/oracle.rs"]
pub mod oracle;
