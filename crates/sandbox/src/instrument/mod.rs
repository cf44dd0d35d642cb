//! Rewrites a module so that it meters itself and reports its writes, whichever engine runs it.

mod assemble;
mod barrier;
mod call_graph;
mod code_writer;
mod complexity;
mod decode;
mod helpers;
mod image;
mod metering;
mod parse;
mod rewrite;

pub use assemble::{MemoryLinkage, instrument_module};
pub use complexity::{CompileCost, Optimization, estimate_compile_cost};
pub use image::Image;
pub use parse::{ParsedModule, find_custom_section};
