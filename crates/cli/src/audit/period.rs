//! Dates, and the blocks that they stand for.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chrono::{DateTime, Days, NaiveDate, NaiveTime};
use futures::future::select_ok;
use tollway_client::{Client, Node};
use tollway_protocol::{Code, Height, Timestamp};

use super::until;
use crate::{connection::explain, dated::format};

const FORMS: &str = "write a date such as 2027-01-31, or a time such as 2027-01-31T18:00:00+01:00";

/// A time, or the start of a day in UTC.
pub fn start(text: &str) -> Result<Timestamp, &'static str> {
    parse(text, Days::new(0))
}

/// A time, or the end of a day in UTC.
pub fn end(text: &str) -> Result<Timestamp, &'static str> {
    parse(text, Days::new(1))
}

fn parse(text: &str, later: Days) -> Result<Timestamp, &'static str> {
    let time = match text.parse::<NaiveDate>() {
        Ok(date) => date.checked_add_days(later).ok_or(FORMS)?.and_time(NaiveTime::MIN).and_utc(),
        Err(_) => DateTime::parse_from_rfc3339(text).map_err(|_| FORMS)?.to_utc(),
    };
    // A date with its day first would otherwise be read as one of the first century.
    let whole_ms = u64::try_from(time.timestamp_millis()).map_err(|_| FORMS)?;
    // Blocks are dated in whole milliseconds, so rounding up leaves the same ones before the time.
    let is_whole = time.timestamp_subsec_nanos().is_multiple_of(1_000_000);
    Ok(Timestamp(if is_whole { whole_ms } else { whole_ms + 1 }))
}

/// The last block up to `top` that is dated before `time`, or else genesis. Each date is verified.
pub async fn last_before(
    client: &Client,
    time: Timestamp,
    top: Height,
    timeout: Duration,
) -> Result<Height> {
    let (mut low, mut high, mut is_low_dated) = (Height::GENESIS, top.next(), true);
    while high.above(low) > 1 {
        let (middle, deadline) = (Height(low.0.midpoint(high.0)), Instant::now() + timeout);
        let ask = async |node: &Node| until(deadline, async || node.block(middle).await).await;
        match select_ok(client.nodes().iter().map(|node| Box::pin(ask(node)))).await {
            Ok((block, _)) if block.time_ms >= time => high = middle,
            Ok(_) => (low, is_low_dated) = (middle, true),
            Err(error) if error.code() == Some(Code::Pruned) => {
                (low, is_low_dated) = (middle, false)
            }
            Err(error) => return Err(explain(error).context(format!("cannot date block {middle}"))),
        }
    }
    ensure!(is_low_dated, "no node has the blocks of {} any more", format(time));
    Ok(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_a_whole_day_in_utc_and_a_time_needs_its_offset() {
        let read = |text| [start(text), end(text)].map(|time| format(time.unwrap()));
        assert_eq!(read("2027-01-31"), ["2027-01-31T00:00:00.000Z", "2027-02-01T00:00:00.000Z"]);
        assert_eq!(read("2027-01-31T18:00:00.25+01:00"), ["2027-01-31T17:00:00.250Z"; 2]);
        assert_eq!(read("2027-01-31T23:59:59.999999Z"), ["2027-02-01T00:00:00.000Z"; 2]);
        for wrong in
            ["", "2027-02-30", "31-01-27", "31/01/2027", "2027-01-31T18:00:00", "1969-01-01"]
        {
            assert_eq!(end(wrong), Err(FORMS), "{wrong}");
        }
    }
}
