//! Passes [`tollway_binding`]'s messages to and from Python. A failure is a `ValueError` that holds its JSON.
//!
//! No thread of ours ever enters the interpreter, so none can crash or hang one that is exiting. A session
//! wakes its event loop through a socket.

use std::{
    io::{Read, Write},
    os::{fd::AsRawFd, unix::net::UnixStream},
    sync::Arc,
};

use pyo3::{exceptions::PyValueError, prelude::*};
use tollway_binding::Failure;

fn raised(failure: Failure) -> PyErr {
    PyValueError::new_err(failure.to_json())
}

#[pyfunction]
fn call(request: &str) -> PyResult<String> {
    tollway_binding::call(request).map_err(raised)
}

#[pyclass(frozen)]
struct Network(tollway_binding::Network);

#[pymethods]
impl Network {
    #[new]
    fn new(python: Python<'_>, genesis: &str) -> PyResult<Self> {
        python.detach(|| tollway_binding::Network::new(genesis)).map(Self).map_err(raised)
    }

    fn call(&self, python: Python<'_>, request: &str) -> PyResult<String> {
        python.detach(|| self.0.call(request)).map_err(raised)
    }
}

#[pyclass(frozen)]
struct Session {
    inner: tollway_binding::Session,
    /// The ends to read and to write. They close together, so that no write meets a closed one.
    bell: Arc<(UnixStream, UnixStream)>,
}

#[pymethods]
impl Session {
    #[new]
    fn new(network: &Network, options: &str) -> PyResult<Self> {
        let bell = Arc::new(UnixStream::pair()?);
        bell.0.set_nonblocking(true)?;
        let ringer = bell.clone();
        let wake = move || _ = (&ringer.1).write_all(&[0]);
        let inner = tollway_binding::Session::open(&network.0, options, wake).map_err(raised)?;
        Ok(Self { inner, bell })
    }

    /// It is readable when there is something to take.
    fn fileno(&self) -> i32 {
        self.bell.0.as_raw_fd()
    }

    fn start(&self, id: i64, request: &str) -> PyResult<()> {
        self.inner.start(id, request).map_err(raised)
    }

    fn reply(&self, question: i64, reply: &str) -> PyResult<()> {
        self.inner.reply(question, reply).map_err(raised)
    }

    fn cancel(&self, id: i64) {
        self.inner.cancel(id);
    }

    fn take(&self) -> String {
        _ = (&self.bell.0).read(&mut [0; 16]);
        self.inner.take()
    }

    fn close(&self) {
        self.inner.close();
    }
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Network, Session, call};
}
