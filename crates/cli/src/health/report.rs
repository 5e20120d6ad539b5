//! What `tollway doctor` has found.

use std::fmt::{self, Display};

use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Report {
    /// `None` if this user cannot tell.
    pub running: Option<bool>,
    findings: Vec<Finding>,
}

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    level: Level,
    /// What was found, and how to mend it.
    message: String,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Ok,
    /// It needs attention, or is another machine's trouble.
    Warning,
    /// The node would not start, does not work, or gives away a secret.
    Fault,
}

impl Report {
    pub fn is_running(&self) -> bool {
        self.running == Some(true)
    }

    pub fn add(&mut self, check: &'static str, level: Level, message: impl Display) {
        self.findings.push(Finding { check, level, message: format!("{message:#}") });
    }

    pub fn warn(&mut self, check: &'static str, message: impl Display) {
        self.add(check, Level::Warning, message);
    }

    pub fn fault(&mut self, check: &'static str, message: impl Display) {
        self.add(check, Level::Fault, message);
    }

    /// Says that all is well, unless the check has found something.
    pub fn pass(&mut self, check: &'static str, message: impl Display) {
        if self.findings.iter().all(|finding| finding.check != check) {
            self.add(check, Level::Ok, message);
        }
    }

    /// An error is a fault. `advice` follows it, and is empty if the error says what to do.
    pub fn require<T>(
        &mut self,
        check: &'static str,
        outcome: anyhow::Result<T>,
        advice: &str,
    ) -> Option<T> {
        let add = |error: anyhow::Error| match advice {
            "" => self.fault(check, error),
            _ => self.fault(check, format_args!("{}\n{advice}", format!("{error:#}").trim_end())),
        };
        outcome.map_err(add).ok()
    }

    pub fn count(&self, level: Level) -> usize {
        self.findings.iter().filter(|finding| finding.level == level).count()
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Finding { check, level, message } in &self.findings {
            let level = match level {
                Level::Ok => "ok",
                Level::Warning => "warning",
                Level::Fault => "FAULT",
            };
            let message = message.replace('\n', &format!("\n{:19}", ""));
            writeln!(formatter, "{level:<8} {check:<9} {message}")?;
        }
        let state = match self.running {
            Some(true) => "is running",
            Some(false) => "is not running",
            None => "may be running",
        };
        let [faults, warnings] = [Level::Fault, Level::Warning].map(|level| self.count(level));
        write!(formatter, "The node {state}, with {faults} fault(s) and {warnings} warning(s).")
    }
}
