//! Maps the program's code with huge pages. See `journal/design/cost-per-node.md`.
//!
//! A request runs through hundreds of 4 KiB pages of code, and each costs a TLB miss after the thread has slept.
#![allow(unsafe_code)]

use std::io;
use std::ops::Range;

/// `MADV_COLLAPSE`, which the bindings lack for musl.
const COLLAPSE_ADVICE: libc::c_int = 25;

/// Has the kernel keep the program's code in huge pages of the page cache, which all of its processes share. It fails
/// unless the kernel supports that for the file system, and the linker has aligned the code to 2 MiB.
pub fn map_code_with_huge_pages() -> io::Result<()> {
    let maps = std::fs::read_to_string("/proc/self/maps")?;
    let address = map_code_with_huge_pages as *const () as usize;
    let range = find_mapping(&maps, address).ok_or_else(|| io::Error::other("no mapping has the program's code"))?;
    // SAFETY: the range is mapped, and the advice changes neither its contents nor its protection.
    match unsafe { libc::madvise(range.start as *mut libc::c_void, range.len(), COLLAPSE_ADVICE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns the range of the line of `maps` that contains `address`.
fn find_mapping(maps: &str, address: usize) -> Option<Range<usize>> {
    let parse_range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    maps.lines().filter_map(parse_range).find(|range| range.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mapping_includes_its_start_and_excludes_its_end() {
        let maps = "1000-a000 r--p 00000000 fe:00 7 /bin/a-b\na000-1f000 r-xp 00009000 fe:00 7 /bin/a-b\n";
        assert_eq!(find_mapping(maps, 0xa000), Some(0xa000..0x1f000));
        assert_eq!(find_mapping(maps, 0x1f000), None);
    }
}
