//! The real-time order of observations of a value that only grows.

/// Lower bounds on the value, each known from a line of the history on.
pub struct LowerBounds {
    /// Pairs of a line number and a bound, both ascending.
    bounds: Vec<(usize, u64)>,
}

impl LowerBounds {
    /// Takes pairs of a response's line number and the value that it reported.
    pub fn from_observations(observations: Vec<(usize, u64)>) -> Self {
        Self::accumulate_values(observations, u64::max)
    }

    /// Takes pairs of a response's line number and the increment that it confirmed.
    pub fn from_increments(increments: Vec<(usize, u64)>) -> Self {
        Self::accumulate_values(increments, u64::saturating_add)
    }

    /// Returns the least value that a request on `line_number` may observe.
    pub fn get_bound(&self, line_number: usize) -> u64 {
        self.bounds[..self.bounds.partition_point(|&(line, _)| line < line_number)].last().map_or(0, |bound| bound.1)
    }

    fn accumulate_values(mut bounds: Vec<(usize, u64)>, combine_values: fn(u64, u64) -> u64) -> Self {
        bounds.sort_unstable();
        let mut bound = 0;
        for (_, value) in &mut bounds {
            bound = combine_values(bound, *value);
            *value = bound;
        }
        Self { bounds }
    }
}
