use kenvat_models::forks::{
    Budget, Fault, ForkModel, HAS_COMPLETE_LEADERS, KEEPS_CONFIRMED_BATCHES, MIXES_NO_HISTORIES, RAISES_NO_FALSE_ALARM,
    Rule,
};
use kenvat_protocol::WorkerId;
use kenvat_replication::membership::Membership;

use crate::{assert_deep_violation, assert_properties};

const ALL: &[u32] = &[0, 1, 2];

/// The array has the numbers of elections, batches and membership changes.
fn create_model(
    fault: Fault,
    voters: &[u32],
    target: &[u32],
    [elections, batches, membership_changes]: [u8; 3],
) -> ForkModel {
    let [voters, target] = [voters, target].map(|ids| ids.iter().copied().map(WorkerId).collect());
    let initial_membership = Membership { voters, target, placement_version: 1, ..Membership::default() };
    ForkModel {
        rule: Rule::Complete,
        fault,
        initial_membership,
        budget: Budget { elections, batches, membership_changes },
    }
}

#[test]
fn returning_directory_replaces_no_confirmed_batch() {
    assert_properties(create_model(Fault::AllDisks, ALL, ALL, [2, 2, 0]));
}

#[test]
fn returning_directory_replaces_no_confirmed_batch_during_a_demotion() {
    assert_properties(create_model(Fault::AllDisks, ALL, ALL, [1, 1, 2]));
}

#[test]
fn rollback_of_two_voters_to_before_a_promotion_mixes_no_histories() {
    assert_properties(create_model(Fault::TwoDisks, &[0, 1], ALL, [1, 1, 2]));
}

#[test]
fn rollback_of_one_disk_is_no_fork() {
    assert_properties(create_model(Fault::OneDisk, ALL, ALL, [2, 1, 1]));
}

#[test]
fn returning_directory_replaces_confirmed_batches_without_the_comparison_or_the_ids() {
    for rule in [Rule::NoComparison, Rule::NoIds] {
        let model = ForkModel { rule, ..create_model(Fault::AllDisks, ALL, ALL, [3, 2, 0]) };
        assert_deep_violation(model, KEEPS_CONFIRMED_BATCHES);
    }
}

#[test]
fn vote_without_a_comparison_elects_a_leader_that_lacks_a_confirmed_batch() {
    let model = create_model(Fault::AllDisks, ALL, ALL, [3, 2, 0]);
    assert_deep_violation(ForkModel { rule: Rule::NoComparisonInVotes, ..model }, HAS_COMPLETE_LEADERS);
}

#[test]
fn append_without_a_comparison_mixes_two_histories() {
    let model = create_model(Fault::TwoDisks, &[0, 1], ALL, [1, 1, 0]);
    assert_deep_violation(ForkModel { rule: Rule::NoComparisonInAppends, ..model }, MIXES_NO_HISTORIES);
}

#[test]
fn requiring_the_committed_entries_in_a_deposed_leaders_log_raises_a_false_alarm() {
    let model = create_model(Fault::OneDisk, ALL, &[0, 1, 3], [2, 1, 0]);
    assert_deep_violation(ForkModel { rule: Rule::CommittedInAnyHigherLog, ..model }, RAISES_NO_FALSE_ALARM);
}

mod larger_bounds {
    use super::*;

    #[test]
    #[ignore = "large"]
    fn returning_directory_with_three_elections() {
        assert_properties(create_model(Fault::AllDisks, ALL, ALL, [3, 2, 0]));
    }

    #[test]
    #[ignore = "large"]
    fn returning_directory_with_a_demotion_and_two_elections() {
        assert_properties(create_model(Fault::AllDisks, ALL, ALL, [2, 1, 1]));
    }

    #[test]
    #[ignore = "large"]
    fn returning_directory_during_a_move() {
        assert_properties(create_model(Fault::AllDisks, &[0, 1, 2, 3], &[0, 1, 3], [1, 0, 1]));
    }

    #[test]
    #[ignore = "large"]
    fn rollback_of_two_voters_with_a_promotion_and_two_elections() {
        assert_properties(create_model(Fault::TwoDisks, &[0, 1], ALL, [2, 1, 2]));
    }

    #[test]
    #[ignore = "large"]
    fn rollback_of_one_disk_with_three_elections_and_a_demotion() {
        assert_properties(create_model(Fault::OneDisk, ALL, ALL, [3, 1, 1]));
    }

    #[test]
    #[ignore = "large"]
    fn rollback_of_one_disk_during_a_move() {
        assert_properties(create_model(Fault::OneDisk, ALL, &[0, 1, 3], [1, 0, 2]));
    }
}
