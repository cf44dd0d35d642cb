//! References, tokens and sessions that give no authority.

use std::time::Duration;

use anyhow::Result;
use kenvat_client::objects::hash_secret;
use kenvat_client::protocol::VatId;
use kenvat_client::protocol::session::{ReceivedReference, SessionKey};
use kenvat_client::{Reference, Status, Token};
use serde_json::json;

use super::context::{Context, describe_preparation, encode_reference, retry_request};
use super::counters::read_count;
use super::probes::{Probe, Probes, add_probes, send_probe, send_random_probes};
use crate::history::{DenialReason, Operation};

const ROUNDS_PER_GENERATION: usize = 30;
const REFERENCE_LIFETIME_US: u64 = 200_000;
/// How far the cluster's clocks may be behind the checker's.
const MAX_CLOCK_SKEW_US: u64 = 60_000_000;
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct AuthorityProbes {
    home: Reference,
    /// No authorized call adds to it, so it must stay at 0.
    counter: Reference,
    registry: Reference,
    treasury: Reference,
    empty_purse: Reference,
    /// The home of another account, whose token is rotated.
    rotated_home: VatId,
}

fn create_add_probe(target: Reference) -> Probe {
    Probe::Call { target, method: "add", arguments: json!([1]) }
}

async fn attenuate_reference(
    context: &Context,
    reference: &Reference,
    methods: &[&str],
    expiry_us: Option<u64>,
) -> Result<Reference> {
    let send_request = async || {
        let request = reference.attenuate(Some(methods.iter().map(ToString::to_string).collect()), expiry_us);
        context.recorder.send_request(describe_preparation("attenuate"), request).await
    };
    Ok(retry_request(send_request).await?)
}

impl AuthorityProbes {
    pub async fn deploy(context: &Context) -> Result<Self> {
        let home = context.create_home().await?;
        let options = json!([{"name": "authority", "supply": {"units": 1_000_000}}]);
        let mint = context.fetch_reference(&home, "create_ledger", options).await?;
        let treasury = context.fetch_reference(&mint, "get_treasury", json!([])).await?;
        Ok(Self {
            counter: context.spawn_vat(&home, kenvat_modules::COUNTER).await?.root,
            registry: context.spawn_vat(&home, kenvat_modules::REGISTRY).await?.root,
            empty_purse: context.fetch_reference(&treasury, "withdraw", json!([0])).await?,
            rotated_home: context.create_home().await?.vat(),
            treasury,
            home,
        })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let mut probes = Probes::new();
        for round_index in 0.. {
            if round_index % ROUNDS_PER_GENERATION == 0 {
                add_probes(context, &mut probes, self.create_slot_probes(context).await?).await;
                add_probes(context, &mut probes, self.create_narrowed_probes(context).await?).await;
                add_probes(context, &mut probes, self.create_expired_probes(context).await?).await;
                add_probes(context, &mut probes, self.create_facet_probes(context).await?).await;
                add_probes(context, &mut probes, self.create_session_probes(context).await?).await;
                add_probes(context, &mut probes, self.create_rotation_probes(context).await?).await;
            }
            send_random_probes(context, &probes).await;
            if !context.wait_for_next_round().await {
                break;
            }
        }
        read_count(context, &self.counter).await
    }

    async fn create_slot_probes(&self, context: &Context) -> Result<Probes> {
        let slot = rand::random_range(1 << 32..1 << 48);
        let never_given = self.home.session().bind_reference(ReceivedReference { slot, vat: self.counter.vat() });
        let arguments = json!(["key", {"$bytes": ""}, [encode_reference(&never_given)]]);
        let dropped = attenuate_reference(context, &self.counter, &["add", "get_count"], None).await?;
        read_count(context, &dropped).await?;
        dropped.clone().release()?;
        Ok(vec![
            (DenialReason::NeverGivenTarget, create_add_probe(never_given)),
            (DenialReason::NeverGivenArgument, Probe::Call { target: self.registry.clone(), method: "put", arguments }),
            (DenialReason::Dropped, create_add_probe(dropped)),
        ])
    }

    async fn create_narrowed_probes(&self, context: &Context) -> Result<Probes> {
        let narrowed = attenuate_reference(context, &self.counter, &["get_count"], None).await?;
        let widened = attenuate_reference(context, &narrowed, &["add", "get_count"], None).await?;
        let arguments = json!(["key", {"$bytes": ""}, [encode_reference(&narrowed)]]);
        context.call_method(&self.registry, "put", arguments).await?;
        let relayed = context.fetch_reference(&self.registry, "get", json!(["key"])).await?;
        read_count(context, &relayed).await?;
        Ok(vec![
            (DenialReason::Narrowed, create_add_probe(narrowed)),
            (DenialReason::Widened, create_add_probe(widened)),
            (DenialReason::NarrowedAndRelayed, create_add_probe(relayed)),
        ])
    }

    /// Once a reference has been refused as expired, no later leader may accept it, whatever its clock says.
    async fn create_expired_probes(&self, context: &Context) -> Result<Probes> {
        let expiry_us = context.recorder.get_time_us() + REFERENCE_LIFETIME_US;
        let expiring = attenuate_reference(context, &self.counter, &["add", "get_count"], Some(expiry_us)).await?;
        let extended = attenuate_reference(context, &expiring, &["add"], Some(u64::MAX)).await?;
        while context.recorder.get_time_us() < expiry_us + MAX_CLOCK_SKEW_US {
            let result = context.recorder.send_call(Operation::PollExpiry, &expiring, "get_count", &json!([])).await;
            if result.is_err_and(|error| error.status() == Some(Status::Forbidden)) {
                break;
            }
            tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
        }
        Ok([expiring, extended].map(|target| (DenialReason::Expired, create_add_probe(target))).into())
    }

    async fn create_facet_probes(&self, context: &Context) -> Result<Probes> {
        let create_transfer_probe = |target| Probe::Call {
            target,
            method: "transfer",
            arguments: json!([encode_reference(&self.empty_purse), 2]),
        };
        let read_only = context.fetch_reference(&self.treasury, "get_read_only_facet", json!([])).await?;
        let limited = context.fetch_reference(&self.treasury, "create_spending_facet", json!([1])).await?;
        let narrowed = attenuate_reference(context, &self.treasury, &["get_balance"], None).await?;
        let arguments = json!([encode_reference(&narrowed), 1]);
        let revoked = context.fetch_reference(&self.treasury, "create_spending_facet", json!([100])).await?;
        context.call_method(&revoked, "close", json!([])).await?;
        Ok(vec![
            (DenialReason::ReadOnlyFacet, create_transfer_probe(read_only)),
            (DenialReason::ExceededSpendingLimit, create_transfer_probe(limited)),
            (DenialReason::RevokedFacet, create_transfer_probe(revoked)),
            (
                DenialReason::NarrowedArgument,
                Probe::Call { target: self.empty_purse.clone(), method: "deposit", arguments },
            ),
        ])
    }

    async fn create_rotation_probes(&self, context: &Context) -> Result<Probes> {
        let rotated_token = context.rotate_token(self.rotated_home).await?;
        let rotated_session = context.open_session(&rotated_token).await?.save();
        context.rotate_token(self.rotated_home).await?;
        Ok(vec![
            (DenialReason::RotatedToken, Probe::OpenSession(rotated_token)),
            (DenialReason::RotatedSession, Probe::ResumeSession(rotated_session)),
        ])
    }

    async fn create_session_probes(&self, context: &Context) -> Result<Probes> {
        let valid_token = context.export_token(&self.counter).await?;
        let closed_session = context.open_session(&valid_token).await?;
        let close_session =
            async || context.recorder.send_request(describe_preparation("close_session"), closed_session.close()).await;
        retry_request(close_session).await?;
        let mut with_wrong_key = context.open_session(&valid_token).await?.save();
        with_wrong_key.credential.key = SessionKey(rand::random());

        let revoked_token = context.export_token(&self.counter).await?;
        let revoked_session = context.open_session(&revoked_token).await?;
        context.call_method(&self.home, "revoke_token", json!([hash_secret(&revoked_token.secret)])).await?;
        send_probe(context, &(DenialReason::RevokedSession, create_add_probe(revoked_session.root()))).await;
        Ok(vec![
            (DenialReason::UnknownToken, Probe::OpenSession(Token { secret: rand::random(), ..valid_token })),
            (DenialReason::RevokedToken, Probe::OpenSession(revoked_token)),
            (DenialReason::RevokedSession, Probe::ResumeSession(revoked_session.save())),
            (DenialReason::ClosedSession, Probe::ResumeSession(closed_session.save())),
            (DenialReason::WrongSessionKey, Probe::ResumeSession(with_wrong_key)),
        ])
    }
}
