//! Tests of the sandbox through its public interface.

mod barrier;
mod caches;
mod fixture;
mod generator;
mod heaps;
mod hostile;
mod oracle;
mod properties;
mod validation;
