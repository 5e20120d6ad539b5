//! `outcomes.csv`: what became of each row of a trace.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use tollway_protocol::{Code, Height, Position, TransferId};

use crate::table::{self, Fields};

const FILE: &str = "outcomes.csv";
const COLUMNS: &str = "row,id,outcome,height,index,wait_us";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Certified {
        height: Height,
        index: u32,
        /// From when the row was due until its certificate was verified.
        wait_us: u64,
    },
    /// Every attempt was refused or has expired.
    Refused(Code),
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The row's number in the whole trace, whatever the shard.
    pub row: u64,
    pub id: TransferId,
    pub outcome: Outcome,
}

pub struct Writer(BufWriter<File>);

impl Outcome {
    pub fn position(&self) -> Option<Position> {
        match *self {
            Self::Certified { height, index, .. } => Some(Position { height, index }),
            Self::Refused(_) | Self::Unknown => None,
        }
    }
}

impl Writer {
    pub fn create(out: &Path) -> Result<Self> {
        let path = out.join(FILE);
        let file = File::create(&path).with_context(|| format!("creating {}", path.display()))?;
        let mut file = BufWriter::new(file);
        writeln!(file, "{COLUMNS}")?;
        Ok(Self(file))
    }

    pub fn write(&mut self, Answer { row, id, outcome }: Answer) -> Result<()> {
        Ok(match outcome {
            Outcome::Certified { height, index, wait_us } => {
                writeln!(self.0, "{row},{id},certified,{height},{index},{wait_us}")
            }
            Outcome::Refused(code) => writeln!(self.0, "{row},{id},refused:{},,,", code.name()),
            Outcome::Unknown => writeln!(self.0, "{row},{id},unknown,,,"),
        }?)
    }

    pub fn finish(mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}

pub fn read(out: &Path) -> Result<impl Iterator<Item = Result<Answer>> + use<>> {
    table::read(&out.join(FILE), COLUMNS, answer)
}

fn answer(fields: &mut Fields<'_>) -> Result<Answer> {
    let (row, id) = (fields.parse()?, fields.parse()?);
    let outcome = match fields.text()? {
        "certified" => Outcome::Certified {
            height: fields.parse()?,
            index: fields.parse()?,
            wait_us: fields.parse()?,
        },
        "unknown" => Outcome::Unknown,
        text => {
            let name = text.strip_prefix("refused:");
            let code = Code::ALL.iter().find(|code| Some(code.name()) == name);
            Outcome::Refused(*code.with_context(|| format!("`{text}` is no outcome"))?)
        }
    };
    Ok(Answer { row, id, outcome })
}
