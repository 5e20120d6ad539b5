//! The `retention` setting, as operators write it and as the log says it.

use std::{fmt, str::FromStr, time::Duration};

use anyhow::{Error, Result};

/// How long committed blocks are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    For(Duration),
    Forever,
}

impl Retention {
    /// `None` keeps every block.
    pub fn period(self) -> Option<Duration> {
        match self {
            Self::For(duration) => Some(duration),
            Self::Forever => None,
        }
    }

    /// For a new validator. Among fewer than 16, a share saves too little to give up whole copies for.
    pub fn among(validators: usize) -> Self {
        if validators < 16 { Self::Forever } else { Self::For(Duration::from_secs(3600)) }
    }

    pub(super) fn log(period: Option<Duration>) {
        match period.map(Self::For) {
            Some(period) => tracing::info!("deleting blocks once they are older than {period}"),
            None => tracing::info!("keeping every block forever"),
        }
    }
}

impl FromStr for Retention {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if text == "forever" {
            return Ok(Self::Forever);
        }
        Ok(Self::For(crate::durations::parse(text)?))
    }
}

/// In words, which [`FromStr`] reads back.
impl fmt::Display for Retention {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::For(duration) = *self else { return formatter.write_str("forever") };
        let in_words = |part: &str| {
            let unit = part.trim_start_matches(|letter: char| letter.is_ascii_digit());
            let number = &part[..part.len() - unit.len()];
            let plural = if number == "1" { "" } else { "s" };
            match unit {
                "h" => format!("{number} hour{plural}"),
                "m" => format!("{number} minute{plural}"),
                "s" => format!("{number} second{plural}"),
                _ => format!("{number} {unit}"),
            }
        };
        let short = humantime::format_duration(duration).to_string();
        formatter.write_str(&Vec::from_iter(short.split(' ').map(in_words)).join(" "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retention_is_said_in_words_that_read_back() {
        for (written, said) in [
            ("forever", "forever"),
            ("6min", "6 minutes"),
            ("6M", "6 months"),
            ("6 months", "6 months"),
            ("1h 30m", "1 hour 30 minutes"),
            ("1m30s", "1 minute 30 seconds"),
            ("7d", "7 days"),
            ("1500ms", "1 second 500 ms"),
            ("0s", "0 seconds"),
        ] {
            let retention: Retention = written.parse().unwrap();
            assert_eq!(retention.to_string(), said);
            assert_eq!(said.parse::<Retention>().unwrap(), retention);
        }
    }

    #[test]
    fn an_m_that_could_be_months_is_refused() {
        for written in ["6m", " 6 m", "90m", "1y 6m", "6m 15d"] {
            let refusal = written.parse::<Retention>().unwrap_err().to_string();
            assert!(refusal.contains("minutes or months"), "{written}: {refusal}");
        }
    }
}
