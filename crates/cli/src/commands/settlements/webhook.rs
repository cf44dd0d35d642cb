//! Posts batches in order, with the headers and signatures of the Standard Webhooks specification.

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use kenvat_client::settlements::{FeedGap, Settlement, SettlementBatch, SettlementCursor};
use reqwest::{StatusCode, Url, header, redirect};
use ring::{digest, hmac};
use serde::Serialize;

const KEY_LENGTHS: RangeInclusive<usize> = 24..=64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Serialize)]
#[serde(tag = "type", rename = "settlements")]
struct Payload<'a> {
    gaps: &'a [FeedGap],
    settlements: &'a [Settlement],
}

pub struct Webhook {
    client: reqwest::Client,
    url: Url,
    key: hmac::Key,
    /// It is halved whenever the receiver refuses a request as too large.
    max_settlement_count: usize,
}

impl Webhook {
    /// No message quotes `url`, which may contain a credential.
    pub fn new(url: &str, secret_path: &Path) -> Result<Self> {
        let url = Url::parse(url.trim()).context("--webhook is not a URL")?;
        ensure!(matches!(url.scheme(), "http" | "https"), "--webhook must start with https:// or http://");
        let key = std::fs::read_to_string(secret_path).map_err(Into::into).and_then(|text| parse_key(&text));
        let key = key.with_context(|| format!("cannot read the secret file {}", secret_path.display()))?;
        // The error means that the process has chosen a provider already.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        // A redirect could turn the request into a GET, whose success would drop the batch.
        let builder = reqwest::Client::builder().timeout(REQUEST_TIMEOUT).redirect(redirect::Policy::none());
        let client = builder.user_agent(concat!("kenvat/", env!("CARGO_PKG_VERSION"))).build()?;
        Ok(Self { client, url, key, max_settlement_count: usize::MAX })
    }

    /// Returns once the receiver has accepted all of `batch`, which follows the cursor `start`.
    pub async fn post_batch(&mut self, start: &SettlementCursor, batch: &SettlementBatch) -> Result<()> {
        let (mut gaps, mut settlements) = (&batch.gaps[..], &batch.settlements[..]);
        while !gaps.is_empty() || !settlements.is_empty() {
            let count = settlements.len().min(self.max_settlement_count);
            let body = serde_json::to_vec(&Payload { gaps, settlements: &settlements[..count] })?;
            if self.post_until_answered(&derive_message_id(start, &body), body.into(), count > 1).await? {
                (gaps, settlements) = (&[], &settlements[count..]);
            } else {
                self.max_settlement_count = count / 2;
                eprintln!(
                    "warning: the webhook refused {count} settlements as too large; sending {} at a time",
                    count / 2
                );
            }
        }
        Ok(())
    }

    /// Returns false if `body` is too large and `can_split` is true.
    async fn post_until_answered(&self, id: &str, body: Bytes, can_split: bool) -> Result<bool> {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            let timestamp_s = UNIX_EPOCH.elapsed()?.as_secs();
            let request = (self.client.post(self.url.clone()).header(header::CONTENT_TYPE, "application/json"))
                .header("webhook-id", id)
                .header("webhook-timestamp", timestamp_s)
                .header("webhook-signature", sign_message(&self.key, id, timestamp_s, &body));
            let error = match request.body(body.clone()).send().await.map(|response| response.status()) {
                Ok(status) if status.is_success() => return Ok(true),
                Ok(StatusCode::PAYLOAD_TOO_LARGE) if can_split => return Ok(false),
                Ok(status) => anyhow!("HTTP status {status}"),
                Err(error) => error.without_url().into(),
            };
            eprintln!("warning: the webhook has not accepted {id} ({error:#}); retrying in {delay:?}");
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }
}

/// The body alone does not identify an event: two restores of one backup report equal gaps, after different cursors.
fn derive_message_id(start: &SettlementCursor, body: &[u8]) -> String {
    let mut context = digest::Context::new(&digest::SHA256);
    context.update(start.to_string().as_bytes());
    context.update(body);
    format!("msg_{}", BASE64_URL_SAFE_NO_PAD.encode(&context.finish().as_ref()[..18]))
}

/// `base64` wraps a long key, and some providers omit the padding.
fn parse_key(text: &str) -> Result<hmac::Key> {
    let text = String::from_iter(text.trim_start_matches('\u{feff}').split_whitespace());
    let encoded = text.trim_end_matches('=').strip_prefix("whsec_");
    let bytes = encoded.and_then(|encoded| BASE64_STANDARD_NO_PAD.decode(encoded).ok());
    let bytes = bytes.filter(|bytes| KEY_LENGTHS.contains(&bytes.len())).context(
        "expected `whsec_` and 24 to 64 bytes in base64, as `echo whsec_$(head -c 32 /dev/urandom | base64)` prints",
    )?;
    Ok(hmac::Key::new(hmac::HMAC_SHA256, &bytes))
}

fn sign_message(key: &hmac::Key, id: &str, timestamp_s: u64, body: &[u8]) -> String {
    let mut context = hmac::Context::with_key(key);
    context.update(format!("{id}.{timestamp_s}.").as_bytes());
    context.update(body);
    format!("v1,{}", BASE64_STANDARD.encode(context.sign()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_bodies_after_different_cursors_have_different_ids() {
        let ids = ["kvc1_1.5.7_end", "kvc1_1.9.7_end", "kvc1_1.5.7_end"]
            .map(|text| derive_message_id(&text.parse().unwrap(), b"{}"));
        assert!(ids[0] != ids[1] && ids[0] == ids[2]);
    }

    #[test]
    fn secret_may_be_wrapped_or_unpadded() {
        let encoded = BASE64_STANDARD.encode([7; 64]);
        let sign_with = |text: String| sign_message(&parse_key(&text).unwrap(), "id", 1, b"{}");
        let variant = format!("\u{feff}whsec_{}\r\n{}\r\n", &encoded[..76], encoded[76..].trim_end_matches('='));
        assert_eq!(sign_with(variant), sign_with(format!("whsec_{encoded}")));
    }
}
