//! Reads a file of payments as `tollway pay --batch` reads its own.

use serde::Deserialize;
use tollway_csv::{Column, Content, CsvFile, Ids};

use crate::Failure;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Id,
    Number,
    Money,
}

/// Each row's line, and its values in the order of `columns`. Numbers are decimal strings.
pub fn read(
    bytes: &[u8],
    columns: &[(String, Kind)],
    ids: Ids,
) -> Result<Vec<(u64, Vec<String>)>, Failure> {
    if columns.is_empty() {
        return Err(Failure::value("name the columns to read"));
    }
    let names = Vec::from_iter(columns.iter().map(|(name, _)| [name.as_str()]));
    let wanted = Vec::from_iter(names.iter().zip(columns).map(|(names, (_, kind))| {
        let content = match kind {
            Kind::Id => Content::Text,
            Kind::Number => Content::Number,
            Kind::Money => Content::Money,
        };
        Column { names, content, is_required: true }
    }));
    let mut rows = Vec::new();
    let read = CsvFile::new(bytes, &wanted).and_then(|file| {
        file.for_each(|row| {
            let mut values = Vec::new();
            for (index, (_, kind)) in columns.iter().enumerate() {
                let cell = row.cell(index);
                values.push(match kind {
                    Kind::Id => cell.id(ids)?,
                    Kind::Number => cell.unrounded::<u64>()?.to_string(),
                    Kind::Money => cell.number::<u64>()?.to_string(),
                });
            }
            rows.push((row.line, values));
            Ok(())
        })
    });
    read.map_err(|error| Failure::malformed(format!("{error:#}")))?;
    Ok(rows)
}
