//! Reading CSV files of tens of millions of lines, with errors that name the line.

use std::{path::Path, str::FromStr};

use anyhow::{Context, Result, ensure};
use csv::{ReaderBuilder, StringRecord, StringRecordIter};

const BUFFER_BYTES: usize = 1 << 20;

/// The rest of one line.
pub struct Fields<'a>(StringRecordIter<'a>);

impl<'a> Fields<'a> {
    pub fn text(&mut self) -> Result<&'a str> {
        self.0.next().context("too few columns")
    }

    pub fn parse<T: FromStr<Err: std::error::Error + Send + Sync + 'static>>(
        &mut self,
    ) -> Result<T> {
        let text = self.text()?;
        text.parse().with_context(|| format!("cannot read `{text}`"))
    }
}

/// What `parse` makes of each line of a file whose header starts with `columns`.
pub fn read<T, P: FnMut(&mut Fields<'_>) -> Result<T>>(
    path: &Path,
    columns: &str,
    mut parse: P,
) -> Result<impl Iterator<Item = Result<T>> + use<T, P>> {
    let name = path.display().to_string();
    let file = ReaderBuilder::new().buffer_capacity(BUFFER_BYTES).from_path(path);
    let mut file = file.with_context(|| format!("opening {name}"))?;
    let header = file.headers()?.iter().collect::<Vec<_>>().join(",");
    ensure!(header.starts_with(columns), "{name} should have the columns {columns}");

    let mut line = StringRecord::new();
    Ok(std::iter::from_fn(move || {
        let number = file.position().line();
        let parsed = match file.read_record(&mut line) {
            Ok(false) => return None,
            Ok(true) => parse(&mut Fields(line.iter())),
            Err(error) => Err(error.into()),
        };
        Some(parsed.with_context(|| format!("{name}, line {number}")))
    }))
}
