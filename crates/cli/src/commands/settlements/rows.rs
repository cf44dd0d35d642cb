//! Settlements as CSV and as JSON Lines.

use anyhow::Result;
use kenvat_client::interface::{Amount, SettledFee, SettledOffer};
use kenvat_client::settlements::Settlement;
use serde::de::IgnoredAny;
use serde::{Serialize, Serializer};

use crate::output::{RecordFormat, escape_cell, escape_invisible_characters, format_amount, format_time};

const COLUMNS: [&str; 17] = [
    "settlement",
    "time",
    "agent",
    "agent_account",
    "kind",
    "account",
    "give_ledger",
    "purse",
    "offer_key",
    "give",
    "change",
    "payout_ledger",
    "destination",
    "payout",
    "remainder_count",
    "subject",
    "group",
];

struct AmountCell<'a>(&'a Amount);

impl Serialize for AmountCell<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self.0 {
            Amount::Units(count) => serializer.serialize_u64(count),
            Amount::Items(_) => serializer.serialize_str(&format_amount(self.0)),
        }
    }
}

pub fn format_json_lines(settlements: &[Settlement]) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    for settlement in settlements {
        serde_json::to_writer(&mut output, settlement)?;
        output.push(b'\n');
    }
    Ok(escape_invisible_characters(&String::from_utf8(output)?).into_bytes())
}

/// Returns whether `line` is the beginning of a record or of the header, and lacks the rest.
pub fn is_partial_record(line: &[u8], format: RecordFormat) -> bool {
    if format == RecordFormat::Jsonl {
        return line.starts_with(b"{") && serde_json::from_slice::<IgnoredAny>(line).is_err_and(|error| error.is_eof());
    }
    let mut records = csv::ReaderBuilder::new().has_headers(false).from_reader(line).into_byte_records();
    let is_id = |cell: &[u8]| cell.iter().all(|&byte| byte.is_ascii_digit() || byte == b'-');
    COLUMNS.join(",").as_bytes().starts_with(line)
        || records.next().and_then(Result::ok).is_some_and(|cells| cells.len() < COLUMNS.len() && is_id(&cells[0]))
}

pub fn format_csv(settlements: &[Settlement], has_header: bool) -> Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    if has_header {
        writer.write_record(COLUMNS)?;
    }
    for Settlement { shard, entry } in settlements {
        let common_cells =
            (format!("{shard}-{}", entry.number), format_time(entry.time_us), entry.agent, entry.account);
        for offer in &entry.offers {
            let SettledOffer {
                account,
                give_ledger,
                purse,
                offer_key,
                give,
                change,
                payout_ledger,
                destination,
                payout,
                remainder_count,
                subject,
                group,
            } = offer;
            let source = (account, give_ledger, purse, offer_key, AmountCell(give), change.as_ref().map(AmountCell));
            let details = (remainder_count, subject.as_deref().map(escape_cell), group.map(|group| group.id));
            writer.serialize((
                &common_cells,
                "offer",
                source,
                (payout_ledger, destination, AmountCell(payout)),
                details,
            ))?;
        }
        for SettledFee { ledger, destination, amount } in &entry.fees {
            writer.serialize((&common_cells, "fee", [""; 6], (ledger, destination, AmountCell(amount)), [""; 3]))?;
        }
    }
    Ok(writer.into_inner()?)
}

#[cfg(test)]
mod tests {
    use kenvat_client::interface::{Group, SettlementEntry};

    use super::*;

    #[test]
    fn both_formats_have_change_items_fees_and_exact_integers() {
        let offer = SettledOffer {
            account: 4,
            give_ledger: 5,
            purse: 6,
            offer_key: 7,
            give: u64::MAX.into(),
            change: Some(8.into()),
            payout_ledger: 9,
            destination: 10,
            payout: [11, 12].into(),
            remainder_count: Some(15),
            subject: Some("=user".into()),
            group: Some(Group { id: 16, size: 2 }),
        };
        let fees = vec![SettledFee { ledger: 5, destination: 13, amount: 14.into() }];
        let entry = SettlementEntry { number: 17, time_us: 1, agent: 2, account: 3, offers: vec![offer], fees };
        let settlements = [Settlement { shard: 1, entry }];
        let expected_text = "1-17,1970-01-01T00:00:00.000001Z,2,3,offer,4,5,6,7,18446744073709551615,8,9,10,\"[11, 12]\",15,'=user,16\n\
            1-17,1970-01-01T00:00:00.000001Z,2,3,fee,,,,,,,5,13,14,,,\n";
        let text = String::from_utf8(format_csv(&settlements, true).unwrap()).unwrap();
        assert_eq!(text, format!("{}\n{expected_text}", COLUMNS.join(",")));
        let expected_value = serde_json::json!({
            "id": "1-17", "shard": 1, "number": 17, "time_us": 1, "agent": 2, "account": 3,
            "offers": [{
                "account": 4, "give_ledger": 5, "purse": 6, "offer_key": 7, "give": {"$int": "18446744073709551615"}, "change": 8,
                "payout_ledger": 9, "destination": 10, "payout": [11, 12],
                "remainder_count": 15, "subject": "=user", "group": {"id": 16, "size": 2},
            }],
            "fees": [{"ledger": 5, "destination": 13, "amount": 14}],
        });
        assert_eq!(
            serde_json::from_slice::<serde_json::Value>(&format_json_lines(&settlements).unwrap()).unwrap(),
            expected_value
        );

        let json_text = String::from_utf8(format_json_lines(&settlements).unwrap()).unwrap();
        for (text, format) in [(json_text.as_str(), RecordFormat::Jsonl), (expected_text, RecordFormat::Csv)] {
            let line = text.lines().next().unwrap().trim_end_matches("16").as_bytes();
            assert!((1..line.len()).all(|length| is_partial_record(&line[..length], format)));
            assert!(!is_partial_record(line, format) && !is_partial_record(b"a note", format));
        }

        let [mut settlement] = settlements;
        settlement.entry.offers[0].subject = Some("\u{9b}\u{202e}\u{2028}\u{85}".into());
        let text = String::from_utf8(format_json_lines(&[settlement]).unwrap()).unwrap();
        assert!(text.contains(r#""subject":"\u009b\u202e\u2028\u0085""#), "{text}");
    }
}
