//! Results go to standard output, as text or JSON. Progress and errors go to standard error.

use std::{
    fmt::Display,
    io::{Write, stderr, stdout},
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use crate::exit::Exit;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("printed already")]
struct Printed;

impl Output {
    pub fn print(self, result: &(impl Serialize + Display)) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string(result)? } else { result.to_string() };
        writeln!(stdout(), "{text}")?;
        Ok(stdout().flush()?)
    }

    /// For what cannot be undone. The exit code says that it was done even if nothing can be
    /// printed, since a script would take failure as a reason to do it again.
    pub fn print_done(self, result: &(impl Serialize + Display)) -> anyhow::Result<()> {
        if let Err(error) = self.print(result) {
            note(format_args!("warning: the result cannot be printed ({error}):\n{result}"));
        }
        Ok(())
    }

    /// Returns the error, marked so that it is not printed again.
    pub fn print_error(self, error: anyhow::Error) -> anyhow::Error {
        if error.is::<Printed>() {
            return error;
        }
        let (message, exit) = (format!("{error:#}"), Exit::of(&error));
        if self.json {
            note(serde_json::json!({ "error": message, "exit_code": exit as u8 }));
        } else {
            note(format_args!("error: {message}"));
        }
        error.context(Printed)
    }
}

/// A line on standard error. `eprintln` would panic if that fails, and so change the exit code.
pub fn note(line: impl Display) {
    drop(writeln!(stderr(), "{line}"));
}

/// A bar that shows only on a terminal, and clears itself when dropped.
pub fn progress(what: &'static str, total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} {eta}")
        .expect("the template is valid");
    ProgressBar::new(total)
        .with_style(style)
        .with_message(what)
        .with_finish(ProgressFinish::AndClear)
}
