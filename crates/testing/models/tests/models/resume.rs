use kenvat_models::resume::{KEEPS_COMMITTED_ENTRIES, ResumeModel, Rule};

use crate::{assert_properties, assert_violation};

const SHARD: ResumeModel = ResumeModel {
    rule: Rule::Complete,
    replica_count: 3,
    is_control_group: false,
    has_stalled_disk: false,
    restart_count: 3,
    commit_count: 3,
};

#[test]
fn rule_is_safe_for_a_shard() {
    assert_properties(SHARD);
}

#[test]
fn rule_is_safe_for_a_control_group() {
    for (replica_count, restart_count) in [(3, 3), (4, 2), (5, 2)] {
        assert_properties(ResumeModel {
            replica_count,
            is_control_group: true,
            restart_count,
            commit_count: 2,
            ..SHARD
        });
    }
}

#[test]
fn rejoin_that_relies_on_a_stalled_disk_is_safe_only_with_a_permit() {
    let model = ResumeModel { has_stalled_disk: true, restart_count: 2, commit_count: 2, ..SHARD };
    assert_violation(ResumeModel { rule: Rule::NoPermitForStalledDisk, ..model }, KEEPS_COMMITTED_ENTRIES);
    assert_properties(model);
}

#[test]
fn each_simpler_rule_loses_entries() {
    for rule in [Rule::NoPeerConfirmation, Rule::NoPermit, Rule::NoPermitForOperator, Rule::WrongOperator] {
        assert_violation(ResumeModel { rule, ..SHARD }, KEEPS_COMMITTED_ENTRIES);
    }
}
