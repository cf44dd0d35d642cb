//! Calls that must be refused, whichever replica leads and whatever it has just recovered.

use kenvat_interface::NoArguments;
use kenvat_protocol::{Status, Token};
use rand::Rng;

use super::market::Market;
use crate::client::Object;
use crate::configuration::ADMIN_TOKEN;
use crate::violation::{Result, ensure};

pub async fn attempt_call(market: &Market<'_>, unprivileged_home: Object<'_>) -> Result {
    let simulation = market.simulation;
    let trader = market.traders[0][0];
    // The slot is valid in another session of the same account, on the same shard.
    let guessed = Object { slot: trader.slot, ..unprivileged_home };
    let get_paid_count = async |object: Object<'_>| object.call::<u64>("get_paid_count", &NoArguments).await.err();
    let choice = simulation.random().random_range(0..5);
    let (description, expected_status, error) = match choice {
        0 => ("a guessed target", Status::InvalidReference, get_paid_count(guessed).await),
        1 => {
            let result = unprivileged_home.call::<()>("set_reference", &("guessed", guessed)).await;
            ("a guessed argument", Status::InvalidReference, result.err())
        }
        2 => {
            let copy = trader.restrict_methods(&["get_paid_count"]).await?;
            copy.drop_reference();
            simulation.sleep_randomly(100..2_000_000).await;
            ("a dropped reference", Status::InvalidReference, get_paid_count(copy).await)
        }
        3 => {
            let narrowed = trader.restrict_methods(&["get_balance"]).await?;
            simulation.sleep_randomly(100..2_000_000).await;
            let widened = narrowed.restrict_methods(&["get_balance", "get_paid_count"]).await?;
            ("a widened reference", Status::Forbidden, get_paid_count(widened).await)
        }
        _ => {
            let token = Token { secret: simulation.random().random(), ..ADMIN_TOKEN };
            ("a guessed token", Status::Forbidden, simulation.open_session(&token).await.err())
        }
    };
    let is_refused =
        error.as_ref().is_some_and(|error| error.status() == Some(expected_status) || error.is_temporary_refusal());
    ensure!(is_refused, Authority, "a call with {description} gave the error {error:?}, expected {expected_status:?}");
    simulation.record_coverage("refused calls", 1);
    Ok(())
}
