//! Exhaustive checks of the models, and counterexamples for their flawed variants.

mod escrow;
mod forks;
mod rejoin;
mod resume;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// What the checker requires of states and actions.
trait Value: Debug + Clone + PartialEq + Send + Sync {}

impl<T: Debug + Clone + PartialEq + Send + Sync> Value for T {}

/// Visits every reachable state, and prints their count.
fn assert_properties(model: impl Model<State: Value + Hash, Action: Value> + Send + Sync + 'static) {
    let thread_count = std::thread::available_parallelism().map_or(0, |count| count.get() / 3).max(2);
    let checker = model.checker().threads(thread_count).spawn_dfs().join();
    checker.assert_properties();
    println!("{}: {} states", std::thread::current().name().unwrap(), checker.unique_state_count());
}

/// Like [`assert_violation`], for a counterexample that is too long for a breadth-first search.
fn assert_deep_violation(
    model: impl Model<State: Value + Hash, Action: Value> + Send + Sync + 'static,
    property: &'static str,
) {
    let checker = model.checker().finish_when(HasDiscoveries::AllOf(BTreeSet::from([property]))).spawn_dfs().join();
    checker.assert_any_discovery(property);
}

/// Finds and prints a counterexample to `property`.
fn assert_violation(
    model: impl Model<State: Value + Hash, Action: Value> + Send + Sync + 'static,
    property: &'static str,
) {
    let checker = model.checker().finish_when(HasDiscoveries::AllOf(BTreeSet::from([property]))).spawn_bfs().join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("{}: {actions:?}", std::thread::current().name().unwrap());
}
