//! Remembers the recent changes of leader of this worker's shards, to report those that do not end.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kenvat_protocol::problem::{Alarm, ProblemKind, format_duration, format_ids};
use kenvat_protocol::{HashMap, NodeId, ShardId, Timestamp, WorkerId};

use crate::Recurrence;
use crate::frame::LeaderHint;

/// A rolling restart stays below this count, because it also resets each replica's history.
const REPEATED_ELECTIONS: Recurrence = Recurrence { event_count: 8, max_interval: Duration::from_secs(30) };

struct Election {
    time: Timestamp,
    leader: WorkerId,
    term: u64,
    /// The previous leader's node, if a connection to it closed during its term.
    disconnected_node: Option<NodeId>,
}

#[derive(Default)]
pub(crate) struct ElectionHistory {
    elections: BTreeMap<ShardId, VecDeque<Election>>,
    disconnection_times: HashMap<NodeId, Timestamp>,
}

impl ElectionHistory {
    pub fn record_disconnection(&mut self, node: NodeId, now: Timestamp) {
        self.disconnection_times.insert(node, now);
    }

    pub fn record_leader(&mut self, LeaderHint { shard, leader, term }: LeaderHint, now: Timestamp) {
        let elections = self.elections.entry(shard).or_default();
        if elections.back().is_some_and(|last| last.term >= term) {
            return;
        }
        let has_disconnected =
            |last: &&Election| self.disconnection_times.get(&last.leader.node()).is_some_and(|&time| time > last.time);
        let disconnected_node = elections.back().filter(has_disconnected).map(|last| last.leader.node());
        if elections.len() == REPEATED_ELECTIONS.event_count {
            elections.pop_front();
        }
        elections.push_back(Election { time: now, leader, term, disconnected_node });
    }

    pub fn list_alarms(&self, now: Timestamp) -> impl Iterator<Item = Alarm> {
        self.elections.iter().filter_map(move |(&shard, elections)| {
            let (first, last) = (elections.front()?, elections.get(REPEATED_ELECTIONS.event_count - 1)?);
            let alarm_duration = REPEATED_ELECTIONS.get_alarm_duration(last.time - first.time)?;
            (now < last.time + alarm_duration).then(|| explain_elections(shard, elections, last.time - first.time))
        })
    }
}

fn explain_elections(shard: ShardId, elections: &VecDeque<Election>, span: Duration) -> Alarm {
    let leaders = BTreeSet::from_iter(elections.iter().map(|election| election.leader));
    let disconnections = Vec::from_iter(elections.iter().filter_map(|election| election.disconnected_node));
    let (reason, remedy) = if disconnections.is_empty() {
        (
            "each leader stayed connected, so it fell silent or gave up the leadership".to_owned(),
            "check those nodes for pauses, packet loss, slow disks and a lack of CPU time",
        )
    } else {
        let nodes = format_ids(BTreeSet::from_iter(&disconnections));
        (
            format!("{} of them followed a closed connection to the leader, on nodes {nodes}", disconnections.len()),
            "read the logs of those nodes for crashes and closed links, and check the network between them",
        )
    };
    let (count, span, leaders) = (elections.len(), format_duration(span), format_ids(leaders));
    let cause = format!("workers {leaders} won its last {count} elections within {span}; {reason}");
    Alarm::new(ProblemKind::RepeatedElections, format!("Shard {shard} holds elections repeatedly"), cause, remedy)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(second: u64) -> Timestamp {
        Timestamp(second * 1_000_000)
    }

    /// Nodes 1 and 2 lead in turn, and the connection to node 1 closes in each of its terms.
    fn record_elections(count: u64, interval_s: u64) -> ElectionHistory {
        let mut history = ElectionHistory::default();
        for term in 0..count {
            let hint = LeaderHint { shard: ShardId(3), leader: WorkerId::new(NodeId(1 + term as u32 % 2), 0), term };
            history.record_disconnection(NodeId(1), get_time(term * interval_s));
            history.record_leader(hint, get_time(term * interval_s));
            history.record_leader(hint, get_time(term * interval_s));
        }
        history
    }

    #[test]
    fn names_repeated_elections_until_the_next_is_overdue() {
        let history = record_elections(20, 10);
        let alarms = Vec::from_iter(history.list_alarms(get_time(209)));
        assert_eq!(alarms[0].summary, "Shard 3 holds elections repeatedly");
        assert!(alarms[0].cause.ends_with("4 of them followed a closed connection to the leader, on nodes 1"));
        assert_eq!(history.list_alarms(get_time(210)).count(), 0);
    }

    #[test]
    fn ignores_few_or_infrequent_elections() {
        assert_eq!(record_elections(7, 1).list_alarms(get_time(6)).count(), 0);
        assert_eq!(record_elections(20, 60).list_alarms(get_time(19 * 60)).count(), 0);
    }
}
