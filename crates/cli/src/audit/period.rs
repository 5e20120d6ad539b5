//! Dates, and the blocks that they stand for.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures::future::select_ok;
use jiff::{civil::Date, tz::TimeZone};
use tollway_client::{Client, Node};
use tollway_protocol::{Code, Height, Timestamp};

use crate::{connection::explain, dated::format};

const FORMS: &str = "write a date such as 2027-01-31, or a time such as 2027-01-31T18:00:00+01:00";

#[derive(Args)]
pub struct Period {
    /// One whole day, such as 2027-01-31.
    #[arg(long, value_name = "DATE", value_parser = day, conflicts_with_all = ["from", "to"])]
    day: Option<Moment>,
    /// The first day, such as 2027-01-01, or a time with its offset [default: genesis]
    #[arg(long, value_name = "DATE", value_parser = moment)]
    from: Option<Moment>,
    /// The last day, which is included, or a time, which is not [default: now]
    #[arg(long, value_name = "DATE", value_parser = moment)]
    to: Option<Moment>,
    /// The time zone of the days, such as Europe/Paris [default: UTC]
    #[arg(long, value_parser = zone)]
    zone: Option<TimeZone>,
}

impl Period {
    /// Its start, which is included, and its end, which is not.
    pub fn times(&self) -> Result<(Option<Timestamp>, Option<Timestamp>)> {
        let zone = self.zone.clone().unwrap_or(TimeZone::UTC);
        let from = self.day.or(self.from).map(|moment| moment.start(&zone));
        let to = self.day.or(self.to).map(|moment| moment.end(&zone));
        ensure!(from.zip(to).is_none_or(|(from, to)| from < to), "--to is not later than --from");
        Ok((from, to))
    }
}

#[derive(Clone, Copy)]
enum Moment {
    Day(Date),
    Time(Timestamp),
}

impl Moment {
    fn start(self, zone: &TimeZone) -> Timestamp {
        match self {
            Self::Time(time) => time,
            // Only the last day of the year 9999 has no time.
            Self::Day(day) => {
                let start = zone.to_timestamp(day.into()).unwrap_or(jiff::Timestamp::MAX);
                Timestamp(start.as_millisecond().try_into().unwrap_or(0))
            }
        }
    }

    fn end(self, zone: &TimeZone) -> Timestamp {
        match self {
            Self::Time(time) => time,
            Self::Day(day) => Self::Day(day.tomorrow().unwrap_or(day)).start(zone),
        }
    }
}

/// A time, or the start of a day in UTC.
pub fn start(text: &str) -> Result<Timestamp, &'static str> {
    Ok(moment(text)?.start(&TimeZone::UTC))
}

fn day(text: &str) -> Result<Moment, &'static str> {
    // A date with its day first would otherwise be read as one of the first century.
    let day = Date::strptime("%Y-%m-%d", text.trim()).ok().filter(|day| day.year() >= 1970);
    day.map(Moment::Day).ok_or("write a date such as 2027-01-31")
}

fn moment(text: &str) -> Result<Moment, &'static str> {
    day(text).or_else(|_| {
        let time: jiff::Timestamp = text.parse().map_err(|_| FORMS)?;
        let nanoseconds = u128::try_from(time.as_nanosecond()).map_err(|_| FORMS)?;
        // Blocks are dated in whole milliseconds, so rounding up leaves the same ones before the time.
        Ok(Moment::Time(Timestamp(nanoseconds.div_ceil(1_000_000) as u64)))
    })
}

fn zone(name: &str) -> Result<TimeZone, &'static str> {
    TimeZone::get(name).map_err(|_| "name a zone of this machine's tzdata, such as Europe/Paris")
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
        let middle = Height(low.0.midpoint(high.0));
        let read = |node: Node| async move { node.block(middle).await };
        match select_ok(client.nodes().iter().map(|node| Box::pin(node.insist(timeout, read))))
            .await
        {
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

    fn end(text: &str) -> Result<Timestamp, &'static str> {
        Ok(moment(text)?.end(&TimeZone::UTC))
    }

    #[test]
    fn a_day_runs_from_midnight_to_midnight_in_its_zone_however_the_clocks_change() {
        for (name, date, expected) in [
            ("Asia/Kolkata", "2025-01-31", ["2025-01-30T18:30", "2025-01-31T18:30"]),
            ("Europe/Paris", "2025-03-30", ["2025-03-29T23:00", "2025-03-30T22:00"]),
            ("europe/paris", "2025-10-26", ["2025-10-25T22:00", "2025-10-26T23:00"]),
            // This day began at one o'clock.
            ("America/Santiago", "2024-09-08", ["2024-09-08T04:00", "2024-09-09T03:00"]),
        ] {
            let period =
                Period { day: day(date).ok(), from: None, to: None, zone: zone(name).ok() };
            let (from, to) = period.times().unwrap();
            let expected = expected.map(|time| format!("{time}:00.000Z"));
            assert_eq!([from, to].map(|time| format(time.unwrap())), expected);
        }
        assert!(zone("Paris").is_err() && day("2027-01-31T18:00:00Z").is_err());
        assert!(end("9999-12-31").unwrap() > end("9000-01-01").unwrap());
    }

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
