//! Stands in for path code on the platforms for which it has no templates.

use super::execute::{CallStack, Position};
use super::program::Program;
use crate::Trap;
use crate::turn::Turn;

pub enum PathCode {}

impl PathCode {
    pub fn new(_program: &Program, _max_bytes: usize) -> Option<Self> {
        None
    }

    pub fn prefetch_code(&self) {}

    pub fn call_entry(&self, _: &Program, _: &mut CallStack, _: &mut Turn<'_>) -> Result<Option<Position>, Trap> {
        match *self {}
    }
}
