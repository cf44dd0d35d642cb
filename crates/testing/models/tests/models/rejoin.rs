use kenvat_models::rejoin::{
    Budget, FIRST_INCARNATION, HAS_ONE_LEADER_PER_TERM, KEEPS_COMMITTED_ENTRIES, RejoinModel, Rule,
};
use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::replica_storage::DiskId;
use kenvat_replication::membership::{Membership, Replacement};

use crate::{assert_deep_violation, assert_properties, assert_violation};

const ONE_FAULT: Budget = Budget {
    campaigns: 1,
    proposals: 0,
    membership_changes: 0,
    snapshots: 0,
    restarts: 0,
    disk_faults: 1,
    concurrent_wipes: 0,
    double_wipes: 0,
    duplications: 0,
};
const ONE_DUPLICATE: Budget = Budget { disk_faults: 0, duplications: 1, ..ONE_FAULT };
const TWO_WIPES: Budget = Budget { campaigns: 2, disk_faults: 0, double_wipes: 1, ..ONE_FAULT };
const ALL: &[u32] = &[0, 1, 2];

fn create_model(voters: &[u32], target: &[u32], budget: Budget) -> RejoinModel {
    let [voters, target] = [voters, target].map(|ids| ids.iter().copied().map(WorkerId).collect());
    let initial_membership = Membership { voters, target, placement_version: 1, ..Membership::default() };
    let placement = Placement { is_initialized: true, ..Placement::default() };
    RejoinModel {
        rule: Rule::Complete,
        initial_membership,
        placement,
        budget,
        has_rollbacks: true,
        faulty_replica_count: usize::MAX,
        batch_replica_count: 0,
    }
}

/// Returns three empty replicas. `founder_count` is 3 if their processes are older than the group, and otherwise 0.
fn create_new_group(founder_count: usize, budget: Budget) -> RejoinModel {
    create_new_group_of(ALL, founder_count, budget)
}

fn create_new_group_of(replicas: &[u32], founder_count: usize, budget: Budget) -> RejoinModel {
    let mut placement =
        Placement { replicas: replicas.iter().copied().map(WorkerId).collect(), ..Placement::default() };
    placement.set_founders(&vec![(FIRST_INCARNATION, DiskId(0)); founder_count]);
    RejoinModel {
        initial_membership: Membership::from_placement(&placement),
        placement,
        ..create_model(replicas, replicas, budget)
    }
}

fn create_variant(rule: Rule) -> RejoinModel {
    RejoinModel { rule, ..create_model(ALL, ALL, Budget { campaigns: 2, proposals: 1, ..ONE_FAULT }) }
}

#[test]
fn rule_is_safe_with_elections_and_restarts() {
    assert_properties(create_model(ALL, ALL, Budget { campaigns: 2, proposals: 1, ..ONE_FAULT }));
    assert_properties(create_model(ALL, ALL, Budget { proposals: 1, restarts: 1, ..ONE_FAULT }));
}

#[test]
fn rule_is_safe_with_snapshots_and_successive_disk_faults() {
    assert_properties(create_model(ALL, ALL, Budget { proposals: 1, snapshots: 1, disk_faults: 2, ..ONE_FAULT }));
}

#[test]
fn rule_is_safe_during_demotion_and_promotion() {
    for voters in [ALL, &[0, 1]] {
        assert_properties(create_model(voters, ALL, Budget { membership_changes: 2, snapshots: 1, ..ONE_FAULT }));
    }
}

#[test]
fn rule_is_safe_during_the_promotion_of_a_fourth_voter() {
    let mut model = create_model(ALL, &[0, 1, 3], Budget { membership_changes: 1, ..ONE_FAULT });
    model.initial_membership.transitional = Some(WorkerId(3));
    assert_properties(model);
}

#[test]
fn rule_is_safe_during_the_demotion_of_a_fourth_voter() {
    assert_properties(create_model(&[0, 1, 2, 3], &[0, 1, 3], Budget { membership_changes: 1, ..ONE_FAULT }));
}

/// Replica 3 takes the place of replica 2, so replicas 0 and 1 are a quorum.
fn create_joint_model(budget: Budget) -> RejoinModel {
    let mut model = create_model(&[0, 1, 2, 3], &[0, 1, 3], budget);
    model.initial_membership.replacement = Some(Replacement { incoming: WorkerId(3), outgoing: WorkerId(2) });
    model
}

#[test]
fn rule_is_safe_at_the_end_of_a_joint_configuration() {
    assert_properties(create_joint_model(Budget { membership_changes: 1, ..ONE_FAULT }));
}

#[test]
fn demotion_of_a_third_voter_from_a_joint_configuration_loses_entries() {
    let model = create_joint_model(Budget { campaigns: 2, membership_changes: 1, disk_faults: 0, ..ONE_FAULT });
    assert_violation(RejoinModel { rule: Rule::AnyDemotionEndsJoint, ..model }, KEEPS_COMMITTED_ENTRIES);
}

mod five_replicas {
    use super::*;

    const FIVE: &[u32] = &[0, 1, 2, 3, 4];

    /// The disk of the leader or of its first follower fails.
    fn create_five_replicas(voters: &[u32], budget: Budget) -> RejoinModel {
        RejoinModel { faulty_replica_count: 2, ..create_model(voters, FIVE, budget) }
    }

    #[test]
    fn rule_keeps_a_batch_that_only_a_quorum_has() {
        let model = RejoinModel { batch_replica_count: 3, ..create_five_replicas(FIVE, ONE_FAULT) };
        assert_properties(model.clone());
        assert_violation(RejoinModel { rule: Rule::AnyReport, ..model }, KEEPS_COMMITTED_ENTRIES);
    }

    /// Empty replicas are interchangeable, so only the disk of the first fails.
    fn create_formation(campaigns: u8) -> RejoinModel {
        RejoinModel { faulty_replica_count: 1, ..create_new_group_of(FIVE, 5, Budget { campaigns, ..ONE_FAULT }) }
    }

    #[test]
    fn formation_is_safe_with_a_disk_fault() {
        assert_properties(create_formation(1));
    }

    #[test]
    #[ignore = "large"]
    fn formation_is_safe_with_two_campaigns() {
        assert_properties(create_formation(2));
    }

    #[test]
    #[ignore = "large"]
    fn rule_is_safe_with_a_proposal() {
        assert_properties(create_five_replicas(FIVE, Budget { proposals: 1, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn rule_is_safe_with_a_demotion() {
        assert_properties(create_five_replicas(FIVE, Budget { membership_changes: 1, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn rule_is_safe_with_a_promotion() {
        let mut model = create_five_replicas(&FIVE[..4], Budget { membership_changes: 1, ..ONE_FAULT });
        model.initial_membership.transitional = Some(WorkerId(4));
        assert_properties(model);
    }
}

#[test]
fn new_group_is_safe_with_and_without_founders() {
    for founder_count in [0, 3] {
        assert_properties(create_new_group(founder_count, Budget { campaigns: 2, ..ONE_FAULT }));
    }
}

#[test]
fn new_group_is_safe_with_two_empty_disks_and_an_unreadable_log() {
    for founder_count in [0, 3] {
        assert_properties(create_new_group(founder_count, TWO_WIPES));
    }
}

#[test]
fn new_group_forms_twice_unless_the_first_disks_outlast_the_log() {
    for rule in [Rule::NoFirstDisks, Rule::DisksInLog] {
        assert_deep_violation(RejoinModel { rule, ..create_new_group(0, TWO_WIPES) }, HAS_ONE_LEADER_PER_TERM);
    }
}

#[test]
fn rule_is_safe_with_a_duplicated_process() {
    assert_properties(create_model(ALL, ALL, Budget { campaigns: 2, ..ONE_DUPLICATE }));
    assert_properties(create_model(ALL, ALL, Budget { proposals: 1, ..ONE_DUPLICATE }));
}

#[test]
fn rule_is_safe_with_two_empty_disks() {
    assert_properties(create_model(ALL, ALL, Budget { proposals: 1, concurrent_wipes: 1, ..ONE_FAULT }));
}

#[test]
fn plain_raft_loses_entries() {
    assert_violation(create_variant(Rule::NoRejoin), KEEPS_COMMITTED_ENTRIES);
}

#[test]
fn reports_from_a_majority_are_not_enough() {
    assert_violation(create_variant(Rule::AnyReport), KEEPS_COMMITTED_ENTRIES);
}

/// This is the rule for a disk that is known to be intact.
#[test]
fn reports_from_a_majority_are_enough_without_a_disk_fault() {
    for (campaigns, restarts, membership_changes) in [(2, 1, 0), (1, 2, 0), (1, 1, 2)] {
        let proposals = u8::from(membership_changes == 0);
        let budget = Budget { campaigns, proposals, restarts, membership_changes, disk_faults: 0, ..ONE_FAULT };
        assert_properties(RejoinModel { rule: Rule::Resumption, ..create_model(ALL, ALL, budget) });
    }
}

#[test]
fn report_from_a_leader_is_not_enough() {
    assert_violation(create_variant(Rule::LeaderReport), KEEPS_COMMITTED_ENTRIES);
}

#[test]
fn adopting_the_term_without_the_log_loses_entries() {
    assert_violation(create_variant(Rule::NoCopy), KEEPS_COMMITTED_ENTRIES);
}

#[test]
fn voting_in_the_adopted_term_elects_two_leaders() {
    assert_violation(create_variant(Rule::UnspentVote), HAS_ONE_LEADER_PER_TERM);
}

#[test]
fn ignoring_the_transitional_replica_loses_entries() {
    let budget = Budget { campaigns: 2, proposals: 1, membership_changes: 2, ..ONE_FAULT };
    for voters in [ALL, &[0, 1]] {
        let model = RejoinModel { rule: Rule::NoTransitional, ..create_model(voters, ALL, budget) };
        assert_violation(model, KEEPS_COMMITTED_ENTRIES);
    }
}

#[test]
fn campaign_of_the_transitional_replica_loses_entries() {
    let model = create_model(ALL, &[0, 1, 3], Budget { membership_changes: 2, ..ONE_FAULT });
    assert_violation(RejoinModel { rule: Rule::TransitionalCampaigns, ..model }, KEEPS_COMMITTED_ENTRIES);
}

#[test]
fn founding_a_group_from_a_later_process_loses_entries() {
    let model = create_new_group(3, Budget { campaigns: 2, ..ONE_FAULT });
    assert_violation(RejoinModel { rule: Rule::AnyIncarnationFounds, ..model.clone() }, HAS_ONE_LEADER_PER_TERM);
    let budget = Budget { proposals: 1, ..model.budget };
    assert_violation(RejoinModel { rule: Rule::AnyIncarnationFounds, budget, ..model }, KEEPS_COMMITTED_ENTRIES);
}

#[test]
fn accepting_a_superseded_process_elects_two_leaders() {
    let model = create_model(ALL, ALL, Budget { campaigns: 2, ..ONE_DUPLICATE });
    assert_violation(RejoinModel { rule: Rule::NoFencing, ..model }, HAS_ONE_LEADER_PER_TERM);
}

#[test]
#[ignore = "large"]
fn reports_without_epochs_lose_entries() {
    let model = create_model(ALL, ALL, Budget { proposals: 1, disk_faults: 1, ..ONE_DUPLICATE });
    assert_violation(RejoinModel { rule: Rule::NoEpochsInReports, ..model }, KEEPS_COMMITTED_ENTRIES);
}

#[test]
fn promotion_after_a_replacement_needs_the_epochs_of_its_membership_entry() {
    let model = create_model(&[0, 1], ALL, Budget { membership_changes: 2, proposals: 1, ..ONE_DUPLICATE });
    for rule in [Rule::NoEpochsInMemberships, Rule::SupersededProcessContinues] {
        assert_violation(RejoinModel { rule, ..model.clone() }, KEEPS_COMMITTED_ENTRIES);
    }
}

#[test]
fn counting_the_reports_of_two_empty_disks_loses_entries() {
    let model = create_model(ALL, ALL, Budget { proposals: 1, concurrent_wipes: 1, ..ONE_FAULT });
    assert_violation(RejoinModel { rule: Rule::EmptyDisksCount, ..model }, KEEPS_COMMITTED_ENTRIES);
}

/// One voter is replaced from an empty directory while its process keeps running, and one disk is emptied. A
/// membership entry takes the place of the batch.
fn create_replacement_and_wipe(voters: &[u32], membership_changes: u8) -> RejoinModel {
    let budget =
        Budget { proposals: u8::from(membership_changes == 0), disk_faults: 1, membership_changes, ..ONE_DUPLICATE };
    RejoinModel { has_rollbacks: false, ..create_model(voters, ALL, budget) }
}

#[test]
fn two_voters_are_safe_with_a_replacement_and_a_wipe_only_if_an_empty_voter_awaits_the_learner() {
    let model = create_replacement_and_wipe(&[0, 1], 0);
    assert_properties(model.clone());
    assert_violation(RejoinModel { rule: Rule::EmptyVoterSkipsLearners, ..model }, KEEPS_COMMITTED_ENTRIES);
}

/// A process on an old disk cannot tell that from a restart, so it awaits no learner.
#[test]
#[should_panic(expected = "Unexpected \"no committed entry is lost\" counterexample")]
fn known_issue_two_voters_are_safe_if_the_duplicate_or_the_other_voter_starts_from_an_old_disk() {
    assert_properties(RejoinModel { has_rollbacks: true, ..create_replacement_and_wipe(&[0, 1], 0) });
}

mod larger_bounds {
    use super::*;

    #[test]
    #[ignore = "large"]
    fn duplicate_with_a_restart() {
        assert_properties(create_model(ALL, ALL, Budget { proposals: 1, restarts: 1, ..ONE_DUPLICATE }));
    }

    #[test]
    #[ignore = "large"]
    fn duplicate_with_a_disk_fault() {
        assert_properties(create_model(ALL, ALL, Budget { proposals: 1, disk_faults: 1, ..ONE_DUPLICATE }));
    }

    #[test]
    #[ignore = "large"]
    fn duplicate_with_a_demotion() {
        assert_properties(create_model(ALL, ALL, Budget { membership_changes: 2, snapshots: 1, ..ONE_DUPLICATE }));
    }

    #[test]
    #[ignore = "large"]
    fn duplicate_with_a_promotion() {
        assert_properties(create_model(&[0, 1], ALL, Budget { membership_changes: 2, proposals: 1, ..ONE_DUPLICATE }));
    }

    #[test]
    #[ignore = "large"]
    fn new_group_with_a_restart() {
        assert_properties(create_new_group(3, Budget { campaigns: 2, restarts: 1, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn new_group_with_two_disk_faults() {
        assert_properties(create_new_group(3, Budget { campaigns: 2, disk_faults: 2, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn new_group_with_a_demotion() {
        assert_properties(create_new_group(3, Budget { campaigns: 2, membership_changes: 2, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn two_campaigns_and_a_restart() {
        assert_properties(create_model(ALL, ALL, Budget { campaigns: 2, proposals: 1, restarts: 1, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn two_restarts() {
        assert_properties(create_model(ALL, ALL, Budget { proposals: 1, restarts: 2, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn demotion_and_promotion_with_a_snapshot() {
        assert_properties(create_model(ALL, ALL, Budget { membership_changes: 4, snapshots: 1, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn demotion_with_two_campaigns() {
        assert_properties(create_model(ALL, ALL, Budget { membership_changes: 2, campaigns: 2, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn promotion_with_a_restart() {
        assert_properties(create_model(&[0, 1], ALL, Budget { membership_changes: 3, restarts: 1, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn demotion_of_a_fourth_voter() {
        assert_properties(create_model(&[0, 1, 2, 3], &[0, 1, 3], Budget { membership_changes: 2, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn three_steps_of_a_move() {
        assert_properties(create_model(ALL, &[0, 1, 3], Budget { membership_changes: 3, ..ONE_FAULT }));
    }

    #[test]
    #[ignore = "large"]
    fn replacement_and_wipe_with_a_promotion() {
        assert_properties(create_replacement_and_wipe(&[0, 1], 2));
    }

    #[test]
    #[ignore = "large"]
    fn replacement_and_wipe_with_a_demotion() {
        assert_properties(create_replacement_and_wipe(ALL, 1));
    }
}
