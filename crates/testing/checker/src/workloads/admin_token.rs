//! Rotates the administrator token, and keeps using everything that the replaced tokens gave access to.

use std::fs;
use std::path::Path;

use anyhow::Result;
use kenvat_client::Token;

use super::Context;
use super::probes::{Probe, Probes, add_probes, send_random_probes};
use crate::history::{DenialReason, Operation};

const ROUNDS_PER_PROBE: u32 = 4;
const PROBES_PER_ROTATION: u32 = 25;

/// Keeps the valid token in `profile_path`.
pub async fn repeat_admin_token_rotations(context: &Context, profile_path: &Path) -> Result<()> {
    let (mut generation, mut probes) = (context.initial_token_generation, Probes::new());
    while context.wait_for_rounds(ROUNDS_PER_PROBE).await {
        if probes.is_empty() || rand::random_ratio(1, PROBES_PER_ROTATION) {
            generation += 1;
            add_probes(context, &mut probes, rotate_token(context, generation, profile_path).await?).await;
        }
        send_random_probes(context, &probes).await;
    }
    Ok(())
}

async fn rotate_token(context: &Context, generation: u64, profile_path: &Path) -> Result<Probes> {
    // The end of the old session would leave the outcome of its unanswered calls unknown.
    let mut administration = context.administration.write().await;
    let old_token = context.operator.get_newest_token();
    let probes = vec![
        (DenialReason::RotatedAdminToken, Probe::OpenSession(old_token)),
        (DenialReason::RotatedAdminToken, Probe::OpenSession(context.export_token(&administration).await?)),
        (DenialReason::RotatedAdminSession, Probe::ResumeSession(administration.session().save())),
        (DenialReason::RotatedAdminRequest, Probe::ControlRequest(old_token)),
    ];
    let token = Token { secret: rand::random(), ..old_token };
    // If this process ends during the rotation, one of the two files has the valid token.
    let next_profile_path = profile_path.with_added_extension("next");
    context.profile.with_token(token).save(&next_profile_path)?;
    let rotation = context.operator.rotate_admin_token(generation, token);
    context.recorder.send_request(Operation::RotateAdminToken, rotation).await?;
    fs::rename(next_profile_path, profile_path)?;
    // The root shard replaces the token once it has the new map.
    loop {
        match context.recorder.send_request(Operation::PollAdminToken, context.client.open_session(&token)).await {
            Ok(session) => break *administration = session.root(),
            Err(_) => _ = context.wait_for_next_round().await,
        }
    }
    Ok(probes)
}
