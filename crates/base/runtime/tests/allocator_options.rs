//! mimalloc's options are global, so this test has a process of its own.
#![allow(unsafe_code)]

use raftsearch_runtime::system::create_limited_runtime;

#[test]
fn the_purge_delay_follows_the_memory_limit() {
    // SAFETY: the option exists. Its default of one second shows that it is `mi_option_purge_delay`.
    let get_delay_ms = || unsafe { libmimalloc_sys::mi_option_get(15) };
    assert_eq!(get_delay_ms(), 1000);
    for (limit_bytes, delay_ms) in [(8 << 30, 10_000), (2 << 30, 10)] {
        create_limited_runtime(Some(limit_bytes));
        assert_eq!(get_delay_ms(), delay_ms);
    }
}
