use std::{net::Ipv4Addr, time::Instant};

use commonware_runtime::{Listener as _, Network, Sink as _, Stream as _};
use tokio::{io::AsyncWriteExt, net::TcpSocket};

use super::*;

const SILENCE: Duration = Duration::from_secs(2);

/// A slow end takes this many steps, each a twentieth of [`SILENCE`] after the last.
const STEPS: usize = 30;

async fn listen(handshakes_max: usize) -> Listener {
    let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let sockets = Sockets::new(listener, LastAddresses::default(), Dials::default());
    let sockets = Sockets { silence_max: SILENCE, handshakes_max, ..sockets.unwrap() };
    sockets.bind(sockets.listener.local_addr().unwrap()).await.unwrap()
}

/// The caller's end, with a small buffer, and the listener's.
async fn call(listener: &mut Listener, source: [u8; 4]) -> (TcpStream, Sink, Stream) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind((source, 0).into()).unwrap();
    let caller = socket.connect(listener.local_addr().unwrap()).await.unwrap();
    let (_, sink, stream) = listener.accept().await.unwrap();
    (caller, sink, stream)
}

#[tokio::test]
async fn a_message_may_take_longer_than_the_timeout_each_way_while_its_bytes_keep_moving() {
    const STEP_BYTES: usize = 256 << 10;
    let (mut caller, mut sink, mut stream) = call(&mut listen(1).await, [127, 0, 0, 1]).await;
    let message: Vec<u8> = (0..STEPS * STEP_BYTES).map(|at| (at % 251) as u8).collect();
    let echo_slowly = async {
        let mut part = vec![0; STEP_BYTES];
        for _ in 0..STEPS {
            sleep(SILENCE / 20).await;
            caller.read_exact(&mut part).await.unwrap();
            caller.write_all(&part).await.unwrap();
        }
    };
    let began = Instant::now();
    let send = async { sink.send(message.clone()).await.map(|()| began.elapsed()).unwrap() };
    let receive = async { stream.recv(message.len()).await.unwrap() };
    let (sending_took, echo, ()) = tokio::join!(send, receive, echo_slowly);
    assert!(sending_took > SILENCE, "the kernel queued much of it");
    assert!(echo.coalesce().as_ref() == message);
}

#[tokio::test]
async fn a_connection_on_which_nothing_moves_fails_each_way_and_is_not_used_again() {
    let (mut caller, mut sink, mut stream) = call(&mut listen(1).await, [127, 0, 0, 1]).await;
    caller.write_all(&[1]).await.unwrap();
    // Without a bound on unsent bytes the kernel would take all of this.
    let outcome = tokio::join!(sink.send(vec![0; 1 << 20]), stream.recv(2));
    assert!(matches!(outcome, (Err(Error::Timeout), Err(Error::Timeout))));
    let outcome = tokio::join!(sink.send(vec![0]), stream.recv(1));
    assert!(matches!(outcome, (Err(Error::Closed), Err(Error::Closed))));
}

#[tokio::test]
async fn silent_callers_displace_neither_another_subnets_handshake_nor_a_proved_peer() {
    let mut listener = listen(4).await;
    let mut proved = call(&mut listener, [127, 0, 1, 1]).await;
    for _ in 0..=limits::HANDSHAKE_REPLIES {
        proved.1.send(vec![0]).await.unwrap();
    }
    let mut honest = call(&mut listener, [127, 0, 0, 1]).await;
    let mut silent = Vec::new();
    for number in 0..20 {
        silent.push(call(&mut listener, [127, 0, 1 + number % 2, 1]).await);
    }
    for (caller, _, stream) in [&mut proved, &mut honest] {
        caller.write_all(&[7]).await.unwrap();
        assert_eq!(stream.recv(1).await.unwrap().chunk(), [7]);
    }
    let mut open = 0;
    for (_, sink, _) in &mut silent {
        open += sink.send(vec![0]).await.iter().count();
    }
    assert_eq!(open, 3);
}
