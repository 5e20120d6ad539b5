//! Sets this process's wall clock wrong, and nobody else's.
//!
//! The linker prefers a program's own `clock_gettime` to the C library's, so the node, the engine
//! and the transport all see the same wrong time, and the node needs no setting for it.

#![expect(unsafe_code)]

use std::sync::{
    LazyLock,
    atomic::{AtomicI64, Ordering::Relaxed},
};

use libc::{c_int, c_void, clockid_t, timespec};

type ReadClock = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

static SKEW_MS: AtomicI64 = AtomicI64::new(0);

static TRUE_CLOCK: LazyLock<ReadClock> = LazyLock::new(|| {
    // SAFETY: the next symbol of this name is the C library's function, which has this type.
    unsafe {
        let symbol = libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr());
        std::mem::transmute::<*mut c_void, Option<ReadClock>>(symbol)
    }
    .expect("the C library has a clock")
});

pub fn skew(ahead_ms: i64) {
    SKEW_MS.store(ahead_ms, Relaxed);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    const SECOND_NS: i64 = 1_000_000_000;
    // SAFETY: the caller owes this function what it owes the C library's.
    let failure = unsafe { TRUE_CLOCK(clock, time) };
    if failure == 0 && clock == libc::CLOCK_REALTIME {
        // SAFETY: the call has just written a time there.
        let time = unsafe { &mut *time };
        let nanoseconds = time.tv_nsec + SKEW_MS.load(Relaxed) * 1_000_000;
        time.tv_sec += nanoseconds.div_euclid(SECOND_NS);
        time.tv_nsec = nanoseconds.rem_euclid(SECOND_NS);
    }
    failure
}
