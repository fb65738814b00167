//! A static glibc still loads the host's modules for `nsswitch.conf`, and crashes in some, such as systemd's.

#![expect(unsafe_code, reason = "no library that we use wraps this call")]

use std::ffi::{c_char, c_int};

unsafe extern "C" {
    fn __nss_configure_lookup(database: *const c_char, sources: *const c_char) -> c_int;
}

/// Has a static binary use only the sources that are built into it.
pub fn use_no_modules() {
    if cfg!(target_feature = "crt-static") {
        for (database, sources) in [(c"passwd", c"files"), (c"group", c"files"), (c"hosts", c"files dns")] {
            // SAFETY: glibc only reads the strings, which last for ever.
            unsafe { __nss_configure_lookup(database.as_ptr(), sources.as_ptr()) };
        }
    }
}
