//! Times as users type them, in microseconds since the Unix epoch.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};

/// Parses RFC 3339.
pub fn parse_time(text: &str) -> Result<u64> {
    let text = text.trim().to_uppercase().replacen(' ', "T", 1);
    let time =
        chrono::DateTime::parse_from_rfc3339(&text).ok().and_then(|time| u64::try_from(time.timestamp_micros()).ok());
    time.context("expected a time with its zone, such as 2027-01-08T14:30:00Z or 2027-01-08T15:30:00+01:00")
}

/// Also parses a date, which starts at midnight in UTC, and a duration before now.
pub fn parse_report_time(text: &str) -> Result<u64> {
    if let Ok(duration) = humantime::parse_duration(text.trim()) {
        return Ok(UNIX_EPOCH.elapsed()?.saturating_sub(duration).as_micros() as u64);
    }
    let time_us = parse_time(text).or_else(|_| parse_time(&format!("{}T00:00:00Z", text.trim()))).ok();
    time_us.context(
        "expected a date such as 2027-01-08, a time with its zone such as 2027-01-08T14:30:00Z, or an age such as 30d",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_time_is_a_date_a_zoned_time_or_an_age() {
        for text in [" 1970-01-02 ", "1970-01-02t00:00:00z", "1970-01-02 01:00:00+01:00"] {
            assert_eq!(parse_report_time(text).unwrap(), 86_400_000_000, "{text}");
        }
        assert_eq!(parse_report_time("1000years").unwrap(), 0);
        for text in ["2027-01-08 14:30:00", "08/01/2027", "30", ""] {
            assert!(parse_report_time(text).is_err(), "{text}");
        }
    }
}
