//! Validates a module, and plans how it meters itself and reports its writes. For the compiler, it rewrites the module
//! accordingly.

mod assemble;
mod barrier;
mod call_graph;
mod code_writer;
mod decode;
mod helpers;
mod image;
mod insertions;
mod metering;
mod parse;
mod rewrite;

pub use assemble::instrument_module;
pub use call_graph::{MAX_BASE_DEPTH_BYTES, analyze_calls};
pub use helpers::is_range_writable;
pub use image::Image;
pub use insertions::{Insertion, Probe, plan_insertions};
pub use parse::{ParsedModule, find_custom_section};
