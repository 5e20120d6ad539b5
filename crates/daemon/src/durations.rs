//! Durations that may be months long, as people write them.

use std::time::Duration;

use anyhow::{Result, ensure};

/// Refuses an `m` that could be minutes or months.
pub fn parse(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    let has_unit = |unit| units(text).any(|written| written == unit);
    // Beside hours or seconds, as in "1h 30m", it can only be minutes.
    ensure!(
        !has_unit("m") || has_unit("h") || has_unit("s"),
        "the `m` in {text:?} could be minutes or months: write the unit as a word"
    );
    Ok(duration)
}

/// For what repeats. [`parse`] takes a month for 30.44 days, which soon leaves the calendar's.
pub fn parse_period(text: &str) -> Result<Duration> {
    let is_of_calendar =
        |unit: &str| unit == "M" || unit.starts_with("mo") || unit.starts_with('y');
    ensure!(
        !units(text).any(is_of_calendar),
        "periods all have one length, and months and years do not: write days, such as 31d"
    );
    parse(text)
}

/// In days and less, which [`parse_period`] reads back.
pub fn in_days(duration: Duration) -> String {
    let mut left = duration.as_millis();
    let mut parts = Vec::new();
    for (unit, length) in
        [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)]
    {
        if left >= length {
            parts.push(format!("{}{unit}", left / length));
            left %= length;
        }
    }
    if parts.is_empty() { "0s".into() } else { parts.join(" ") }
}

fn units(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphabetic())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_that_could_be_misread_is_refused_with_the_cause() {
        for text in ["1m", "3 m", "1d 1m"] {
            assert!(parse_period(text).unwrap_err().to_string().contains("minutes or months"));
        }
        for text in ["1M", "1month", "2 months", "1y", "1yr", "1year", "1month 1h"] {
            assert!(parse_period(text).unwrap_err().to_string().contains("write days"), "{text}");
        }
    }

    #[test]
    fn a_period_is_shown_in_days_and_less_and_reads_back() {
        for (written, shown) in [
            ("31d", "31d"),
            ("400 days", "400d"),
            ("1w", "7d"),
            ("36h", "1d 12h"),
            ("1h 30m", "1h 30min"),
            ("1min", "1min"),
            ("1500ms", "1s 500ms"),
        ] {
            let period = parse_period(written).unwrap();
            assert_eq!(in_days(period), shown);
            assert_eq!(parse_period(shown).unwrap(), period);
        }
    }
}
