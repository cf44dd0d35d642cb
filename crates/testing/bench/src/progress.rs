//! Progress on standard error: a bar for each set-up phase on a terminal, and one line for each second of load.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use indicatif::{HumanCount, MultiProgress, ProgressBar, ProgressStyle};
use parking_lot::Mutex;

/// Unlike `eprintln!`, it does not panic if a reader such as `head` has closed standard error.
pub fn print_diagnostic(line: impl Display) {
    _ = writeln!(io::stderr(), "{line}");
}

#[derive(Default)]
pub struct Progress {
    bars: MultiProgress,
    /// Each phase's bar, and how many generators have finished the phase.
    phases: Mutex<BTreeMap<&'static str, (ProgressBar, usize)>>,
    generator_count: usize,
    /// Indexed by [`crate::measure::Outcome`].
    outcome_counts: [AtomicU64; 4],
    has_outcomes: AtomicBool,
}

impl Progress {
    pub fn new(generator_count: usize) -> Self {
        Self { generator_count, ..Self::default() }
    }

    pub fn print_line(&self, line: impl Display) {
        self.bars.suspend(|| print_diagnostic(line));
    }

    /// Adds one generator's `step_count` to a phase. `label` follows a count, as in "12 traders spawned".
    pub fn begin_phase(&self, label: &'static str, step_count: usize) -> ProgressBar {
        let create_bar = || {
            let style = ProgressStyle::with_template("[{bar:30}] {human_pos}/{human_len} {msg} ({elapsed})");
            let style = style.expect("the template is valid").progress_chars("=> ");
            (self.bars.add(ProgressBar::new(0).with_style(style).with_message(label)), 0)
        };
        let bar = self.phases.lock().entry(label).or_insert_with(create_bar).0.clone();
        bar.inc_length(step_count as u64);
        bar
    }

    /// Replaces the phase's bar with a line once every generator has called this.
    pub fn finish_phase(&self, label: &'static str) {
        let mut phases = self.phases.lock();
        let Some((bar, finished_count)) = phases.get_mut(label) else { return };
        *finished_count += 1;
        if *finished_count == self.generator_count {
            bar.finish_and_clear();
            if bar.position() > 0 {
                self.print_line(format!(
                    "{} {label} in {:.1} s",
                    HumanCount(bar.position()),
                    bar.elapsed().as_secs_f64()
                ));
            }
        }
    }

    pub fn count_outcome(&self, outcome: crate::measure::Outcome) {
        self.outcome_counts[outcome as usize].fetch_add(1, Ordering::Relaxed);
    }

    /// Prints the outcomes since the previous call, unless the run has had none at all.
    pub fn print_outcomes(&self, second: i64) {
        let [settled, refunded, rejected, _] =
            self.outcome_counts.each_ref().map(|count| count.swap(0, Ordering::Relaxed));
        let is_active = settled + refunded + rejected > 0;
        if !self.has_outcomes.fetch_or(is_active, Ordering::Relaxed) && !is_active {
            return;
        }
        self.print_line(format!("{second:>5} s  {settled:>8} settled  {refunded:>7} refunded  {rejected:>6} rejected"));
    }
}
