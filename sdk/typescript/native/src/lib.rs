//! Passes [`tollway_binding`]'s messages to and from JavaScript. A failure is an `Error` that holds its JSON.

use napi::{
    Error, Result, bindgen_prelude::Function, threadsafe_function::ThreadsafeFunctionCallMode,
};
use napi_derive::napi;
use tollway_binding::Failure;

fn thrown(failure: Failure) -> Error {
    Error::from_reason(failure.to_json())
}

#[napi]
pub fn call(request: String) -> Result<String> {
    tollway_binding::call(&request).map_err(thrown)
}

#[napi]
pub struct Network(tollway_binding::Network);

#[napi]
impl Network {
    #[napi(constructor)]
    pub fn new(genesis: String) -> Result<Self> {
        tollway_binding::Network::new(&genesis).map(Self).map_err(thrown)
    }

    #[napi]
    pub fn call(&self, request: String) -> Result<String> {
        self.0.call(&request).map_err(thrown)
    }
}

#[napi]
pub struct Session(tollway_binding::Session);

#[napi]
impl Session {
    /// `wake` does not keep the process alive.
    #[napi(constructor)]
    pub fn new(network: &Network, options: String, wake: Function<(), ()>) -> Result<Self> {
        let wake = wake.build_threadsafe_function::<()>().weak::<true>().build()?;
        let wake = move || _ = wake.call((), ThreadsafeFunctionCallMode::NonBlocking);
        tollway_binding::Session::open(&network.0, &options, wake).map(Self).map_err(thrown)
    }

    #[napi]
    pub fn start(&self, id: i64, request: String) -> Result<()> {
        self.0.start(id, &request).map_err(thrown)
    }

    #[napi]
    pub fn reply(&self, question: i64, reply: String) -> Result<()> {
        self.0.reply(question, &reply).map_err(thrown)
    }

    #[napi]
    pub fn cancel(&self, id: i64) {
        self.0.cancel(id);
    }

    #[napi]
    pub fn take(&self) -> String {
        self.0.take()
    }

    #[napi]
    pub fn close(&self) {
        self.0.close();
    }
}
