//! Tests of the sandbox through its public interface.

mod arbitrary_modules;
mod barrier;
mod caches;
mod fixture;
mod generator;
mod heaps;
mod hostile;
mod load_cost;
mod metering;
mod native_frames;
mod operators;
mod oracle;
mod path_code;
mod properties;
mod repeated_forms;
mod scripts;
mod validation;
