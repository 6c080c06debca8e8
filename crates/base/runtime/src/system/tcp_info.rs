//! Reads the kernel's statistics of a TCP socket.

use std::os::fd::RawFd;

use crate::LinkStatistics;

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(super) fn read_statistics(socket: RawFd) -> Option<LinkStatistics> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, so zeros are a valid value.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    // SAFETY: the kernel writes at most `length` bytes to `info`, and fails if `socket` is no TCP socket.
    let status =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length) };
    (status == 0)
        .then_some(LinkStatistics { sent_count: info.tcpi_data_segs_out, retransmitted_count: info.tcpi_total_retrans })
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_statistics(_socket: RawFd) -> Option<LinkStatistics> {
    None
}
