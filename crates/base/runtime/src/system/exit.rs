//! Makes the sockets of a killed process close at once.
//!
//! Linux frees a dying process's memory before it closes its files, which takes about 0.1 s per gigabyte. Until then,
//! peers see a silent node instead of a closed connection. Memory is freed by its last user, though, so a second
//! process that shares the address space and outlives the first takes over that work. See
//! `journal/design/failure-detector.md`.

use std::ffi::{c_int, c_void};
use std::io;
use std::os::fd::{AsRawFd, IntoRawFd};

const STACK_BYTES: usize = 64 << 10;
const PROCESS_NAME: &std::ffi::CStr = c"memory-holder";

/// Starts a process that holds this one's address space, and exits as soon as this one has closed its files.
#[allow(unsafe_code)]
pub fn start_memory_holder() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let stack = Vec::leak(vec![0u128; STACK_BYTES / size_of::<u128>()]).as_mut_ptr_range().end;
    let argument = reader.as_raw_fd() as usize as *mut c_void;
    // SAFETY: the stack is aligned, and is never used or freed by this process. The child runs only `hold_memory`.
    // Without an exit signal in the flags, its end raises no SIGCHLD.
    if unsafe { libc::clone(hold_memory, stack.cast(), libc::CLONE_VM, argument) } < 0 {
        return Err(io::Error::last_os_error());
    }
    // The pipe's last writer closes along with the sockets.
    let _ = writer.into_raw_fd();
    Ok(())
}

/// Runs with copies of the parent's file descriptors and signal handlers, and with its thread-local storage. So it
/// makes only system calls, and exits if it cannot close those copies, which would keep the parent's sockets open.
#[allow(unsafe_code)]
extern "C" fn hold_memory(pipe: *mut c_void) -> c_int {
    let (all_signals, mut byte) = (u64::MAX, 0u8);
    // SAFETY: each pointer refers to a local or a constant of the size that the call expects.
    unsafe {
        libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_BLOCK, &raw const all_signals, 0usize, size_of::<u64>());
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, PROCESS_NAME.as_ptr());
        if libc::syscall(libc::SYS_dup3, pipe as usize, 0usize, 0usize) == 0
            && libc::syscall(libc::SYS_close_range, 1usize, u32::MAX as usize, 0usize) == 0
        {
            libc::syscall(libc::SYS_read, 0usize, &raw mut byte, 1usize);
        }
    }
    0
}
