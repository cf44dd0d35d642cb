//! Decides whether the own node runs, but so badly that other nodes should lead its shards.
//!
//! Every symptom needs peers that lack it. An overloaded cluster or a bad network therefore excludes no node, and neither
//! does a node's link to an unhealthy one.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::leadership::LeaderExclusion;

use super::peer::Peer;

/// A node is starved if all but one of this many samples are.
const SCHEDULING_SAMPLE_COUNT: usize = 5;
/// In a starved sample, the node waits for half of the time, and for this share of the time in which it could run.
const MIN_STARVATION_PERCENT: u8 = 75;
/// For each unit of CPU time, it waits this many times as long as most of its peers.
const MIN_PEER_WAIT_FACTOR: u32 = 3;
/// The share of an idle node refers to this part of the period, because its few wake-ups say little.
const MIN_DEMAND_DIVISOR: u32 = 10;
/// How long an exclusion outlasts its symptom. A node may have none only because it leads nothing, so each relapse doubles this.
const MIN_HOLD_DURATION: Duration = Duration::from_secs(15);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(480);

struct SchedulingSample {
    starvation_percent: u8,
    is_starved: bool,
}

#[derive(Default)]
pub struct Diagnosis {
    /// Newest first.
    scheduling_samples: VecDeque<SchedulingSample>,
    exclusion: Option<LeaderExclusion>,
    last_symptom_at: Timestamp,
    hold_duration: Duration,
}

impl Diagnosis {
    pub fn exclusion(&self) -> Option<LeaderExclusion> {
        self.exclusion
    }

    pub fn record_scheduling(&mut self, run_time: Duration, wait_time: Duration, period: Duration) {
        let demand = (run_time + wait_time).max(period / MIN_DEMAND_DIVISOR);
        let starvation_percent = (wait_time.div_duration_f64(demand) * 100.0) as u8;
        let is_starved = wait_time >= period / 2 && starvation_percent >= MIN_STARVATION_PERCENT;
        self.scheduling_samples.push_front(SchedulingSample { starvation_percent, is_starved });
        self.scheduling_samples.truncate(SCHEDULING_SAMPLE_COUNT);
    }

    pub fn get_starvation_percent(&self) -> u8 {
        let mut percents = Vec::from_iter(self.scheduling_samples.iter().map(|sample| sample.starvation_percent));
        percents.sort_unstable();
        percents.get(percents.len() / 2).copied().unwrap_or(0)
    }

    /// Returns whether the exclusion has changed.
    pub fn update_exclusion(&mut self, peers: &[&Peer], now: Timestamp) -> bool {
        let (previous, healthy_duration) = (self.exclusion, now - self.last_symptom_at);
        if let Some(symptom) = self.find_symptom(peers) {
            if previous.is_none() {
                let is_relapse = healthy_duration < self.hold_duration * 2;
                self.hold_duration =
                    if is_relapse { (self.hold_duration * 2).min(MAX_HOLD_DURATION) } else { MIN_HOLD_DURATION };
            }
            (self.exclusion, self.last_symptom_at) = (Some(symptom), now);
        } else if healthy_duration >= self.hold_duration {
            self.exclusion = None;
        }
        self.exclusion != previous
    }

    fn find_symptom(&self, peers: &[&Peer]) -> Option<LeaderExclusion> {
        // A node that is down gives no evidence, unless its silence may be one of the outages.
        let peers = peers.iter().filter(|peer| !peer.is_silent() || peer.is_flapping());
        let witnesses = Vec::from_iter(peers.filter_map(|peer| Some((*peer, peer.last_heartbeat()?))));
        let is_majority = |count: usize| count > witnesses.len() / 2;
        let starved_count = self.scheduling_samples.iter().filter(|sample| sample.is_starved).count();
        let get_wait_ratio = |percent: u8| f64::from(percent) / f64::from(100 - percent.min(99));
        let max_peer_ratio = get_wait_ratio(self.get_starvation_percent()) / f64::from(MIN_PEER_WAIT_FACTOR);
        let unstarved_peers =
            witnesses.iter().filter(|(_, peer)| get_wait_ratio(peer.starvation_percent) < max_peer_ratio);
        let has_own_fault = |has_fault: fn(&Peer) -> bool| {
            is_majority(witnesses.iter().filter(|(link, peer)| has_fault(link) && peer.has_other_healthy_link).count())
        };
        if starved_count >= SCHEDULING_SAMPLE_COUNT - 1 && is_majority(unstarved_peers.count()) {
            Some(LeaderExclusion::CpuStarvation)
        } else if has_own_fault(Peer::is_flapping) {
            Some(LeaderExclusion::RepeatedOutages)
        } else {
            has_own_fault(Peer::is_lossy).then_some(LeaderExclusion::PacketLoss)
        }
    }
}
