//! What a leader asks its other replicas to keep in memory. It is a hint: no content of a vat travels in it.

use std::cmp::Reverse;

use kenvat_protocol::{AccountId, CodeHash, HashMap, VatId};
use serde::{Deserialize, Serialize};

use crate::{VatRuntime, Vats};

/// Bounds the time that describing a shard takes from its worker.
const MAX_EXAMINED_VAT_COUNT: usize = 1 << 15;

/// The recipient of a [`WorkingSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyRole {
    /// It leads only after a failure, so it holds just what would be slowest to load then.
    Follower,
    /// It is about to be handed the leadership.
    Successor,
}

/// Modules and vats, the busiest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkingSet {
    pub(crate) modules: Vec<ModuleUse>,
    pub(crate) vats: Vec<VatId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ModuleUse {
    pub hash: CodeHash,
    /// The account in whose share the module is loaded.
    pub account: AccountId,
    pub needs_compilation: bool,
    turn_count: u64,
}

impl Vats {
    pub fn describe_working_set(&self, role: StandbyRole, runtime: &VatRuntime) -> WorkingSet {
        // A module is compiled if it has run at least one in `compilation_divisor` of the shard's turns.
        let (min_vat_bytes, max_module_count, compilation_divisor) = match role {
            StandbyRole::Follower => (runtime.options.min_standby_vat_bytes, 128, 8),
            StandbyRole::Successor => (0, 2_048, 256),
        };
        let (mut vats, mut modules, mut total_turn_count) = (Vec::new(), HashMap::default(), 0);
        for vat in self.table.values().take(MAX_EXAMINED_VAT_COUNT) {
            let Some(instance) = &vat.instance else { continue };
            let (hash, account) = (vat.record.code_hash, vat.get_charged_account());
            let unused = ModuleUse { hash, account, needs_compilation: false, turn_count: 0 };
            let (module_use, _) = modules.entry(hash).or_insert((unused, instance.heap.module()));
            module_use.turn_count += vat.turn_count;
            module_use.needs_compilation |= instance.heap.is_large();
            total_turn_count += vat.turn_count;
            if instance.charged_bytes >= min_vat_bytes {
                vats.push((Reverse(vat.turn_count), vat.id));
            }
        }
        let mut modules = Vec::from_iter(modules.into_values().map(|(module_use, module)| {
            let is_busy =
                module_use.needs_compilation || module_use.turn_count > total_turn_count / compilation_divisor;
            ModuleUse { needs_compilation: is_busy && module.is_compiled(), ..module_use }
        }));
        modules.sort_unstable_by_key(|module_use| (Reverse(module_use.turn_count), module_use.hash));
        modules.truncate(max_module_count);
        vats.sort_unstable();
        WorkingSet { modules, vats: vats.into_iter().map(|(_, id)| id).collect() }
    }
}
