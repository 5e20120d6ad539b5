//! The binary form of the API, for volume: one [`Submission`] in, a stream of [`Event`]s out.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};

use crate::{
    Absence, Code, Hash, Inclusion, Malformed, SignedTransfer, decode, encode,
    limits::TRANSFER_BYTES_MIN,
};

pub const CONTENT_TYPE: &str = "application/octet-stream";

/// A header of the answer to a submission, in either form: how many milliseconds the gateway expects
/// this connection's transfers to wait in its queue, beyond the usual wait for a block.
pub const QUEUE_HEADER: &str = "tollway-queue-ms";

/// A header of every answer: the port from which the node saw the request come. If that is not the
/// client's own, a proxy is between them, and may take few requests on a connection.
pub const CLIENT_PORT_HEADER: &str = "tollway-client-port";

/// A header of the answer to a read: a number that differs between nodes. It shows a client about how many stand
/// behind one address, and proves nothing.
pub const NODE_HEADER: &str = "tollway-node";

/// A header of a submission, with a [`Nonce`](crate::Nonce) in hexadecimal. It asks for [`REFUSED_BY_HEADER`].
pub const NONCE_HEADER: &str = "tollway-nonce";

/// A header of the answer to such a submission, from a validator that declines a row: a
/// [`RefusedBy`](crate::RefusedBy) in hexadecimal.
pub const REFUSED_BY_HEADER: &str = "tollway-refused-by";

/// The longest frame that a client must accept.
pub const FRAME_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub network: Hash,
    pub transfers: Vec<SignedTransfer>,
}

impl Submission {
    /// What [`decode`](crate::decode) gives, without copying each transfer several times.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        Self::read(bytes).map_err(|_| Malformed("encoding"))
    }

    fn read(mut bytes: &[u8]) -> io::Result<Self> {
        let (network, count) = <(Hash, u32)>::deserialize(&mut bytes)?;
        let mut transfers =
            Vec::with_capacity((bytes.len() / TRANSFER_BYTES_MIN).min(count as usize));
        (0..count).try_for_each(|_| SignedTransfer::take_into(&mut bytes, &mut transfers))?;
        <()>::try_from_slice(bytes).map(|()| Self { network, transfers })
    }
}

/// A row is a transfer's index in its submission.
pub type Row = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    pub row: Row,
    pub code: Code,
    /// How long to wait before sending it again, if [`Code::is_retryable`].
    pub retry_after_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// The first event is always of this kind, even if empty: the rows it leaves out were accepted.
    /// It comes again only if history is pruned, or holds a row's transfer with another signature.
    Refused(Vec<Refusal>),
    /// These rows are committed. They are in the order of the proof's slots.
    Certified { rows: Vec<Row>, inclusion: Box<Inclusion> },
    /// These rows expired unordered. A follower signs no absence.
    Expired { rows: Vec<Row>, absence: Option<Absence> },
    /// Another transfer with this row's sender and id is committed, as `inclusion` proves.
    Duplicate { row: Row, holder: Box<SignedTransfer>, inclusion: Box<Inclusion> },
}

impl Event {
    /// The event's encoding, after its length as four bytes, little-endian.
    pub fn frame(&self) -> Bytes {
        encode(&encode(self)).into()
    }

    /// Takes the first event off `received`, if all of it has arrived.
    pub fn unframe(received: &mut BytesMut) -> Result<Option<Self>, Malformed> {
        let Some((length, rest)) = received.split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > FRAME_BYTES_MAX {
            return Err(Malformed("frame"));
        }
        let Some(event) = rest.get(..length).map(decode).transpose()? else {
            return Ok(None);
        };
        received.advance(size_of::<u32>() + length);
        Ok(Some(event))
    }
}
