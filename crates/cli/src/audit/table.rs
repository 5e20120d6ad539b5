//! Rows on standard output, as CSV or as a JSON array.

use std::io::{BufWriter, Write, stdout};

use anyhow::Result;
use serde::Serialize;

use crate::output::Output;

/// Rows are printed as they come, since a busy account has millions.
pub enum Table {
    Csv(Box<csv::Writer<std::io::Stdout>>),
    /// With what goes before the next row.
    Json(BufWriter<std::io::Stdout>, &'static str),
}

impl Table {
    pub fn new(output: Output) -> Self {
        if output.json {
            Self::Json(BufWriter::new(stdout()), "[\n")
        } else {
            Self::Csv(csv::Writer::from_writer(stdout()).into())
        }
    }

    pub fn write(&mut self, row: &impl Serialize) -> Result<()> {
        match self {
            Self::Csv(writer) => writer.serialize(row)?,
            Self::Json(writer, before) => {
                writer.write_all(std::mem::replace(before, ",\n").as_bytes())?;
                serde_json::to_writer(writer, row)?;
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        match self {
            Self::Csv(mut writer) => writer.flush()?,
            Self::Json(mut writer, _) => {
                writer.write_all(b"\n]\n").and_then(|()| writer.flush())?
            }
        }
        Ok(())
    }
}
