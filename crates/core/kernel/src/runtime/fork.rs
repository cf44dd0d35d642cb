//! The runtimes of a worker that runs its kernels on several threads.

use rand::Rng;

use super::Runtime;

impl Runtime {
    /// Returns a runtime for another thread. It shares the memory budgets and the jobs of this one, and has its own budgets of time.
    pub fn fork_runtime(&mut self) -> Self {
        let engine = self.vats.engine().clone();
        let fork = Self::new(engine, self.options.clone(), self.admin_token.hash, self.rng.random());
        Self { store_options: self.store_options.clone(), vats: self.vats.fork_runtime(self.rng.random()), ..fork }
    }

    /// Copies all that the worker sets on `parent`.
    #[inline]
    pub fn follow_runtime(&mut self, parent: &Self) {
        self.set_admin_token(parent.admin_token);
        self.vats.format_version = parent.vats.format_version;
        self.vats.max_clock_lag_us = parent.vats.max_clock_lag_us;
        self.vats.clock_continuity = parent.vats.clock_continuity;
    }
}
