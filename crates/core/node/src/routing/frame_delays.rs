//! Measures how late a worker reads its frames, by which the control leader finds slow nodes.

use std::time::Duration;

/// A delay counts as at most this, so that one pause does not outweigh all other frames.
const MAX_DELAY: Duration = Duration::from_millis(100);

/// The delays of one link's frames in one report interval.
#[derive(Default)]
pub(super) struct FrameDelays {
    total: Duration,
    shortest: Option<Duration>,
    frame_count: u32,
}

impl FrameDelays {
    pub fn record_delay(&mut self, delay: Duration) {
        let shortest = *self.shortest.insert(self.shortest.map_or(delay, |shortest| shortest.min(delay)));
        self.total += delay.min(shortest + MAX_DELAY);
        self.frame_count += 1;
    }
}

/// Returns the mean time by which frames took longer than the fastest one of their link. Distance and the difference
/// between two clocks therefore do not count. It is `None` if no link has two frames to compare.
pub(super) fn compute_queueing_delay(links: impl Iterator<Item = FrameDelays>) -> Option<Duration> {
    let (mut total, mut frame_count) = (Duration::ZERO, 0);
    for link in links.filter(|link| link.frame_count > 1) {
        total += link.total - link.shortest.unwrap_or_default() * link.frame_count;
        frame_count += link.frame_count;
    }
    Some(total.checked_div(frame_count)?.min(MAX_DELAY))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_delay_ms(links: &[&[u64]]) -> Option<u128> {
        let links = links.iter().map(|delays_ms| {
            let mut delays = FrameDelays::default();
            delays_ms.iter().for_each(|&delay_ms| delays.record_delay(Duration::from_millis(delay_ms)));
            delays
        });
        compute_queueing_delay(links).map(|delay| delay.as_millis())
    }

    #[test]
    fn distance_is_no_delay_and_a_pause_is_limited() {
        assert_eq!(compute_delay_ms(&[&[300, 300], &[1, 1], &[900]]), Some(0));
        assert_eq!(compute_delay_ms(&[&[308, 300], &[1, 9]]), Some(4));
        assert_eq!(compute_delay_ms(&[&[1, 1, 1, 5_000]]), Some(25));
        assert_eq!(compute_delay_ms(&[&[7], &[]]), None);
    }
}
