//! The sockets and name look-ups under the transport, in place of the runtime's own.
//!
//! The runtime's time each whole message, so they close a thin link that is working. They also let the
//! kernel queue megabytes ahead of a vote, and look names up on the threads that write to disk.

use std::{
    collections::HashSet,
    io::{self, ErrorKind},
    net::{IpAddr, Shutdown, SocketAddr},
    pin::{Pin, pin},
    sync::Arc,
    time::Duration,
};

use bytes::{Buf, BufMut};
use commonware_runtime::{Error, IoBufMut, IoBufs};
use futures::future::{Either, select};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, BufReader},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::{Instant, Sleep, sleep, timeout},
};
use tollway_names::{LookupError, Names};

use super::{dials::Dials, handshakes::Handshakes, last_addresses::LastAddresses};
use crate::limits;

#[derive(Clone)]
pub struct Sockets {
    listener: Arc<TcpListener>,
    handshakes_max: usize,
    silence_max: Duration,
    names: Names,
    last_addresses: LastAddresses,
    dials: Dials,
    /// Those that the log has reported.
    slow_names: Arc<Mutex<HashSet<String>>>,
}

impl Sockets {
    /// `listener` is where peers connect.
    pub fn new(
        listener: std::net::TcpListener,
        last_addresses: LastAddresses,
        dials: Dials,
    ) -> io::Result<Self> {
        SockRef::from(&listener).listen(limits::ACCEPT_BACKLOG)?;
        listener.set_nonblocking(true)?;
        let files = super::os::open_files_max() / limits::HANDSHAKE_FILES_ONE_IN;
        Ok(Self {
            listener: Arc::new(TcpListener::from_std(listener)?),
            handshakes_max: files.clamp(1, limits::HANDSHAKES_MAX) as usize,
            silence_max: limits::CONNECTION_SILENCE,
            names: Names::default(),
            last_addresses,
            dials,
            slow_names: Arc::default(),
        })
    }

    fn split(&self, socket: TcpStream) -> io::Result<(Sink, Stream)> {
        socket.set_nodelay(true)?;
        // A closed connection frees its buffers and its port at once.
        socket.set_zero_linger()?;
        #[cfg(target_os = "linux")]
        SockRef::from(&socket).set_tcp_notsent_lowat(limits::PEER_SOCKET_UNSENT_BYTES)?;
        let (reader, writer) = socket.into_split();
        let reader = BufReader::with_capacity(limits::PEER_READ_BUFFER_BYTES, reader);
        let silence_max = self.silence_max;
        let sink =
            Sink { socket: Arc::new(writer), silence_max, sends: 0, is_torn: false, place: None };
        let deadline = Box::pin(sleep(silence_max));
        Ok((sink, Stream { reader, silence_max, deadline, is_torn: false }))
    }
}

impl commonware_runtime::Network for Sockets {
    type Listener = Listener;

    /// The port is bound already, so that failing to was an error and not the transport's panic.
    async fn bind(&self, _: SocketAddr) -> Result<Listener, Error> {
        Ok(Listener { sockets: self.clone(), handshakes: Handshakes::new(self.handshakes_max) })
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        let socket = timeout(limits::CONNECT_TIMEOUT, TcpStream::connect(address)).await;
        let halves = socket.map_err(|_| Error::Timeout).and_then(|socket| {
            socket.and_then(|socket| self.split(socket)).map_err(|_| Error::ConnectionFailed)
        });
        halves.inspect_err(|_| self.dials.note_unreachable(address))
    }
}

impl commonware_runtime::Resolver for Sockets {
    async fn resolve(&self, name: &str) -> Result<Vec<IpAddr>, Error> {
        let found = self.names.resolve(name, limits::LOOKUP_WAIT).await;
        let found =
            found.inspect(|addresses| self.last_addresses.note(name, addresses)).or_else(|error| {
                if let LookupError::Slow { name } = &error
                    && self.slow_names.lock().insert(name.clone())
                {
                    tracing::warn!(
                        name,
                        "a peer's name is slow to look up. Is a name server down?"
                    );
                }
                self.last_addresses.of(name).ok_or_else(|| Error::ResolveFailed(error.to_string()))
            });
        self.dials.note_lookup(name, found.as_deref().unwrap_or_default());
        found
    }
}

pub struct Listener {
    sockets: Sockets,
    handshakes: Handshakes<Place>,
}

/// A connection's place among the [`Handshakes`], by which it can be closed.
struct Place(Arc<OwnedWriteHalf>);

impl commonware_runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        let (socket, address) = match self.sockets.listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "could not accept a peer's connection");
                sleep(limits::ACCEPT_PAUSE).await;
                return Err(Error::Closed);
            }
        };
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        let (mut sink, stream) = self.sockets.split(socket).map_err(|_| Error::Closed)?;
        let place = Arc::new(Place(sink.socket.clone()));
        if let Some(displaced) = self.handshakes.admit(address.ip(), &place) {
            // It fails only if the other end has closed it already.
            drop(SockRef::from(OwnedWriteHalf::as_ref(&displaced.0)).shutdown(Shutdown::Both));
        }
        sink.place = Some(place);
        Ok((address, sink, stream))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.sockets.listener.local_addr()
    }
}

pub struct Sink {
    socket: Arc<OwnedWriteHalf>,
    silence_max: Duration,
    sends: u64,
    /// Whether a send failed or was cancelled, and so may have left part of a message.
    is_torn: bool,
    /// Held until the peer has proved its key.
    place: Option<Arc<Place>>,
}

impl commonware_runtime::Sink for Sink {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        if std::mem::replace(&mut self.is_torn, true) {
            return Err(Error::Closed);
        }
        self.sends += 1;
        if self.sends > limits::HANDSHAKE_REPLIES {
            self.place = None;
        }
        let mut bytes = bytes.into();
        while bytes.has_remaining() {
            match self.socket.try_write(bytes.chunk()) {
                Ok(written) => bytes.advance(written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    let writable = timeout(self.silence_max, self.socket.writable()).await;
                    writable.map_err(|_| Error::Timeout)?.map_err(|_| Error::SendFailed)?;
                }
                Err(_) => return Err(Error::SendFailed),
            }
        }
        self.is_torn = false;
        Ok(())
    }
}

pub struct Stream {
    reader: BufReader<OwnedReadHalf>,
    silence_max: Duration,
    /// Putting one timer off takes no lock. A timer for each read would take the runtime's twice.
    deadline: Pin<Box<Sleep>>,
    /// Whether a read failed or was cancelled, and so may have taken part of a message.
    is_torn: bool,
}

impl commonware_runtime::Stream for Stream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        if std::mem::replace(&mut self.is_torn, true) {
            return Err(Error::Closed);
        }
        let mut bytes = IoBufMut::with_capacity(length);
        let mut room = (&mut bytes).limit(length);
        while room.has_remaining_mut() {
            if self.reader.buffer().is_empty() {
                self.deadline.as_mut().reset(Instant::now() + self.silence_max);
            }
            match select(pin!(self.reader.read_buf(&mut room)), self.deadline.as_mut()).await {
                Either::Left((Ok(1..), _)) => {}
                Either::Left((Ok(0) | Err(_), _)) => return Err(Error::RecvFailed),
                Either::Right(_) => return Err(Error::Timeout),
            }
        }
        self.is_torn = false;
        Ok(bytes.freeze().into())
    }

    fn peek(&self, length_max: usize) -> &[u8] {
        let buffered = self.reader.buffer();
        &buffered[..buffered.len().min(length_max)]
    }
}

#[cfg(test)]
mod tests;
