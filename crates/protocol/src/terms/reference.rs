//! The sender's own note on a transfer.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Malformed, limits::REFERENCE_BYTES_MAX};

/// Up to [`REFERENCE_BYTES_MAX`] bytes. It is signed and kept in the block, and need not be unique.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Reference {
    length: u8,
    /// Zero beyond the length.
    bytes: [u8; REFERENCE_BYTES_MAX],
}

const TOO_LONG: Malformed = Malformed("reference: it may have 32 bytes at most");

impl Reference {
    pub fn new(text: impl AsRef<[u8]>) -> Result<Self, Malformed> {
        let (text, mut bytes) = (text.as_ref(), [0; REFERENCE_BYTES_MAX]);
        bytes.get_mut(..text.len()).ok_or(TOO_LONG)?.copy_from_slice(text);
        Ok(Self { length: text.len() as u8, bytes })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }
}

/// Hexadecimal, as in JSON.
impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.as_bytes()))
    }
}

/// Quoted and escaped if it is text, and so safe to show on a terminal.
impl fmt::Debug for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match str::from_utf8(self.as_bytes()) {
            Ok(text) => write!(formatter, "{text:?}"),
            Err(_) => write!(formatter, "{self}"),
        }
    }
}

impl BorshSerialize for Reference {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.length])?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for Reference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (length, mut bytes) = (u8::deserialize_reader(reader)?, [0; REFERENCE_BYTES_MAX]);
        let used =
            bytes.get_mut(..usize::from(length)).ok_or_else(|| io::Error::other(TOO_LONG))?;
        reader.read_exact(used)?;
        Ok(Self { length, bytes })
    }
}

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        Self::new(bytes).map_err(D::Error::custom)
    }
}

impl utoipa::ToSchema for Reference {}

impl utoipa::PartialSchema for Reference {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        utoipa::openapi::ObjectBuilder::new()
            .schema_type(utoipa::openapi::Type::String)
            .pattern(Some(format!("^([0-9a-fA-F]{{2}}){{0,{REFERENCE_BYTES_MAX}}}$")))
            .into()
    }
}
