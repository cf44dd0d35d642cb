//! Events and positions as JSON.

use axum::http::StatusCode;
use kenvat_client::json::{convert_bytes, convert_integer, decode_json_text, write_json_text};
use kenvat_client::{ClientError, Session};
use kenvat_protocol::Status;
use kenvat_protocol::session::{AdmissionWindow, Event, EventKind};
use kenvat_protocol::throttle::ADVICE_LIFETIME;
use serde::Serialize;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::error::{ApiError, Outcome};

const MAX_PAGE_EVENT_COUNT: usize = 1024;
/// A page takes no further event once its payloads have this size.
const FULL_PAGE_BYTES: usize = 1 << 20;

/// A reply has `sequence` and `result`, and a message has `object`, `method` and `arguments`. `error` replaces `result`
/// or `arguments`.
#[derive(Default, Serialize)]
pub struct EventBody {
    index: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    object: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    method: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    arguments: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ApiError>,
    /// The bytes of a payload that has no JSON form.
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<Value>,
}

/// An answer with the cluster's current advice on load shedding, if there is any.
#[derive(Serialize)]
pub struct Advised<T> {
    #[serde(flatten)]
    pub answer: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub admission_window: Option<WindowBody>,
}

#[derive(Serialize)]
pub struct WindowBody {
    open_us: u32,
    period_us: u64,
    lifetime_ms: u64,
}

impl From<AdmissionWindow> for WindowBody {
    fn from(AdmissionWindow { open_us }: AdmissionWindow) -> Self {
        Self { open_us, period_us: AdmissionWindow::PERIOD_US, lifetime_ms: ADVICE_LIFETIME.as_millis() as u64 }
    }
}

impl EventBody {
    pub fn new(Event { index, kind, payload, references }: Event) -> Self {
        let mut body = Self { index, ..Self::default() };
        let content = match kind {
            EventKind::Reply { sequence, status } => {
                body.sequence = Some(sequence);
                if status != Status::Ok as u32 {
                    body.error = Some(ClientError::from_status(status, &payload).into());
                    return body;
                }
                &mut body.result
            }
            EventKind::Message { object_id, method } => {
                (body.object, body.method) = (Some(convert_integer(object_id)), Some(method));
                &mut body.arguments
            }
        };
        // A contract can send any bytes, and they must not keep the client from reading the events behind them.
        match decode_json_text(&payload, &references) {
            Ok(value) => *content = Some(value),
            Err(error) => {
                let error = ApiError::new_refusal(StatusCode::UNPROCESSABLE_ENTITY, "UndecodablePayload", error);
                (body.error, body.payload) = (Some(error.with_outcome(Outcome::Failed)), Some(convert_bytes(&payload)));
            }
        }
        body
    }

    pub fn get_http_status(&self) -> StatusCode {
        if self.error.is_some() { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::OK }
    }
}

/// Returns the JSON of `{events, admitted_sequence, admission_window?}`.
pub fn encode_page(events: Vec<Event>, admitted_sequence: u64, admission_window: Option<WindowBody>) -> Vec<u8> {
    let mut text = Vec::with_capacity(events.iter().map(|event| 64 + 2 * measure_event(event)).sum::<usize>() + 64);
    text.extend_from_slice(br#"{"events":["#);
    for (position, event) in events.into_iter().enumerate() {
        text.extend((position > 0).then_some(b','));
        let start = text.len();
        if !write_result(&event, &mut text) {
            text.truncate(start);
            write_json(&mut text, b"", &EventBody::new(event));
        }
    }
    write_json(&mut text, br#"],"admitted_sequence":"#, &admitted_sequence);
    admission_window.inspect(|window| write_json(&mut text, br#","admission_window":"#, window));
    text.push(b'}');
    text
}

/// Writes a successful reply as [`EventBody`] would, whose [`RawValue`] parses the result's text again. Returns false for any other event.
fn write_result(Event { index, kind, payload, references }: &Event, text: &mut Vec<u8>) -> bool {
    let EventKind::Reply { sequence, status } = kind else { return false };
    write_json(text, br#"{"index":"#, index);
    write_json(text, br#","sequence":"#, sequence);
    text.extend_from_slice(br#","result":"#);
    let is_written = *status == Status::Ok as u32 && write_json_text(payload, references, text).is_ok();
    text.push(b'}');
    is_written
}

fn write_json(text: &mut Vec<u8>, prefix: &[u8], value: &impl Serialize) {
    text.extend_from_slice(prefix);
    serde_json::to_writer(text, value).expect("the value has only text keys");
}

/// Returns the size of what a conversion of `event` reads.
pub fn measure_event(event: &Event) -> usize {
    event.payload.len() + size_of_val(&*event.references)
}

/// Lists the first events after `after_index`.
pub fn list_page_events(session: &Session, after_index: u64) -> Vec<Event> {
    let (mut events, mut size_bytes) = (session.list_events(after_index, MAX_PAGE_EVENT_COUNT), 0);
    events.retain(|event| {
        let is_within_limit = size_bytes < FULL_PAGE_BYTES;
        size_bytes += measure_event(event);
        is_within_limit
    });
    events
}

/// Removes the replies that were confirmed through other nodes from the page after `after_index`. The shard may have to read
/// each reply, so later pages are left to their own requests.
pub async fn verify_page_events(session: &Session, after_index: u64) -> Result<(), ClientError> {
    session.remove_confirmed_replies(after_index, MAX_PAGE_EVENT_COUNT, FULL_PAGE_BYTES).await
}

pub fn is_full_page(events: &[Event]) -> bool {
    events.len() == MAX_PAGE_EVENT_COUNT || events.iter().map(measure_event).sum::<usize>() >= FULL_PAGE_BYTES
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn converting_a_reply_takes_bounded_memory() {
        let nested_maps = [[0xa1, 0x60].repeat(50), vec![0]].concat();
        for item in [nested_maps, vec![0x40], vec![0]] {
            let payload = [vec![0x9f], item.repeat(1_000_000 / item.len()), vec![0xff]].concat().into();
            let kind = EventKind::Reply { sequence: 1, status: Status::Ok as u32 };
            let event = Event { index: 1, kind, payload, references: [].into_iter().collect() };
            let peak_bytes = allocation_counter::measure(|| assert!(EventBody::new(event).result.is_some())).bytes_max;
            assert!(peak_bytes < 64 << 20, "{peak_bytes} bytes for items of {} bytes", item.len());
        }
    }

    #[test]
    fn advice_is_a_further_field_of_an_answer() {
        let kind = EventKind::Reply { sequence: 2, status: Status::Ok as u32 };
        let answer =
            EventBody::new(Event { index: 1, kind, payload: vec![0x81, 7].into(), references: Default::default() });
        let admission_window = Some(AdmissionWindow { open_us: 900 }.into());
        assert_eq!(
            serde_json::to_string(&Advised { answer, admission_window }).unwrap(),
            r#"{"index":1,"sequence":2,"result":[7],"admission_window":{"open_us":900,"period_us":50000,"lifetime_ms":300}}"#
        );
    }

    #[test]
    fn page_has_the_bodies_of_its_events() {
        let reply = |status| EventKind::Reply { sequence: 2, status: status as u32 };
        let contents = [
            (reply(Status::Ok), vec![0xa1, 0x61, b'a', 7]),
            (reply(Status::Ok), vec![]),
            (reply(Status::Ok), vec![0x82, 1, 0xd8, 39, 0]),
            (reply(Status::Forbidden), b"no".to_vec()),
            (EventKind::Message { object_id: 1, method: "notify".into() }, vec![0x80]),
        ];
        let events = Vec::from_iter(contents.into_iter().zip(1..).map(|((kind, payload), index)| Event {
            index,
            kind,
            payload: payload.into(),
            references: Default::default(),
        }));
        let (bodies, window) =
            (Vec::from_iter(events.iter().cloned().map(EventBody::new)), AdmissionWindow { open_us: 9 });
        let page: Value = serde_json::from_slice(&encode_page(events, 5, Some(window.into()))).unwrap();
        assert_eq!(
            page,
            json!({ "events": bodies, "admitted_sequence": 5, "admission_window": WindowBody::from(window) })
        );
        assert_eq!(encode_page(Vec::new(), 0, None), br#"{"events":[],"admitted_sequence":0}"#);
    }

    #[test]
    fn malformed_payload_becomes_an_error_with_its_bytes() {
        let kind = EventKind::Message { object_id: u64::MAX, method: "notify".into() };
        let body = json!(EventBody::new(Event {
            index: 3,
            kind,
            payload: vec![0x82].into(),
            references: [].into_iter().collect()
        }));
        assert_eq!(body["object"], json!({"$int": "18446744073709551615"}));
        assert_eq!(body["error"]["code"], "UndecodablePayload");
        assert_eq!(body["payload"], json!({"$bytes": "gg=="}));
    }
}
