//! Checks that the messages of each stream arrived once and in order, and only after their turn was saved.

use super::calls::{Call, group_calls};
use super::monotonic::LowerBounds;
use super::{Guarantee, Report};
use crate::history::Operation;

pub fn check_streams(calls: &[Call<'_>], report: &mut Report) {
    let groups = group_calls(calls, |operation| match operation {
        Operation::SendMessages { stream, .. }
        | Operation::ReadSender { stream }
        | Operation::ReadReceiver { stream } => Some(*stream),
        _ => None,
    });
    groups.values().for_each(|calls| check_stream(calls, report));
}

fn check_stream(calls: &[&Call<'_>], report: &mut Report) {
    let (mut sends, mut sender_reads, mut receiver_reads) = (Vec::new(), Vec::new(), Vec::new());
    for &call in calls {
        let (results, pointer) = match call.operation {
            Operation::SendMessages { .. } => (&mut sends, ""),
            Operation::ReadSender { .. } => (&mut sender_reads, "/sent_count"),
            _ => (&mut receiver_reads, "/received_count"),
        };
        results.extend(call.read_integer(pointer, report).map(|count| (call, count)));
    }
    let index_by_response =
        |results: &[(&Call, u64)]| results.iter().map(|(call, count)| (call.response_line, *count)).collect();
    let confirmed = LowerBounds::from_increments(index_by_response(&sends));
    let sent = LowerBounds::from_observations(index_by_response(&sender_reads));
    let received = LowerBounds::from_observations(index_by_response(&receiver_reads));
    let total_count = confirmed.get_bound(usize::MAX);
    report.add_count("messages between vats", total_count);

    // A sender that knows of fewer messages than its receiver got has lost a turn whose output had left.
    for (reads, bounds) in [(&sender_reads, &[&confirmed, &sent, &received][..]), (&receiver_reads, &[&received])] {
        for &(call, count) in reads {
            let bound = bounds.iter().map(|bounds| bounds.get_bound(call.request_line)).max().unwrap_or(0);
            if count < bound {
                report.add_violation(Guarantee::Durability, call, format!("{bound} messages were reported before"));
            }
        }
    }
    for &(call, _) in &receiver_reads {
        if call.read_integer("/violation_count", report) != Some(0) {
            report.add_violation(Guarantee::ExactlyOnce, call, "a message arrived out of sequence");
            break;
        }
    }
    let is_every_call_answered = calls.iter().all(|call| call.response.is_some());
    let (last_call, received_count) = receiver_reads.last().copied().unwrap_or((calls[0], 0));
    if is_every_call_answered && received_count != total_count {
        let cause = format!("{total_count} messages were sent, and {received_count} received");
        report.add_violation(Guarantee::ExactlyOnce, last_call, cause);
    }
}
