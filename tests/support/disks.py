"""Volumes with faults, damage to files, and errors in system calls."""

import contextlib
import fcntl
import glob
import os
import random
import shutil
import signal
import struct
import subprocess
import tempfile
from pathlib import Path

from support.system import require_programs, require_root, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LARGE_TEXT = "refund " + "".join(random.Random(1).choices("!#$%()*+,-./:;=?@[]^{|}~", k=250_000))


class MemoryVolume:
    """A tmpfs at `path`, as a context manager."""

    def __init__(self, size_mib):
        require_root()
        self.size_mib, self.is_frozen = size_mib, False

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            self.path = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="raftsearch-volume-")))
            self.create_device(stack)
            self.mount()
            stack.callback(self.unmount)
            self.exit_stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self.exit_stack.close()

    def create_device(self, stack):
        self.mount_arguments = ["-t", "tmpfs", "-o", f"size={self.size_mib}m", "tmpfs"]

    def mount(self):
        subprocess.run(["mount", *self.mount_arguments, self.path], check=True)

    def unmount(self):
        wait_until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0)

    def resize(self, size_bytes):
        subprocess.run(["mount", "-o", f"remount,size={size_bytes}", self.path], check=True)

    def set_frozen(self, is_frozen):
        """While an ext4 volume is frozen, every write blocks, as on a hung disk."""
        if is_frozen != self.is_frozen:
            subprocess.run(["fsfreeze", "--freeze" if is_frozen else "--unfreeze", self.path], check=True)
            self.is_frozen = is_frozen


class Ext4Volume(MemoryVolume):
    """An ext4 file system on a loop device, whose image is a sparse file in a tmpfs."""

    def __init__(self, size_mib=2048):
        super().__init__(size_mib)
        require_programs("mkfs.ext4", "fsfreeze")

    def create_device(self, stack):
        self.pool = stack.enter_context(MemoryVolume(self.size_mib))
        image = self.pool.path / "image"
        options = ["-q", "-b", "4096", "-J", "size=4", "-E", "lazy_itable_init=0"]
        subprocess.run(["mkfs.ext4", *options, image, f"{self.size_mib}m"], check=True, capture_output=True)
        self.mount_arguments = ["-o", "loop", image]

    def remount(self):
        """Discard the page cache, as a reboot does."""
        self.unmount()
        self.mount()

    def allocate_journal(self):
        """Write every block of the journal once, so that `set_failing` fails only data blocks."""
        with open(self.path / "journal-filler", "wb", buffering=0) as file:
            for _ in range(800):
                file.write(b"a")
                os.fsync(file.fileno())

    def set_failing(self, is_failing):
        """Fail writes of blocks that were never written, as an exhausted, thinly provisioned volume does."""
        self.pool.resize(shutil.disk_usage(self.pool.path).used if is_failing else self.size_mib << 20)


def cut_power(cluster, nodes):
    """Kill `nodes`, and discard what their ext4 volumes have not synced."""
    for node in nodes:
        cluster.signal_node(node, signal.SIGSTOP)
    for node in nodes:
        descriptor = os.open(cluster.volumes[node].path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    for node in nodes:
        cluster.stop_node(node)
        cluster.volumes[node].remount()


def copy_directory(source, destination):
    """Replace `destination` with a `cp -a` copy of `source`, whose files have other inodes."""
    temporary = Path(f"{destination}.new")
    subprocess.run(["cp", "-a", source, temporary], check=True)
    shutil.rmtree(destination, ignore_errors=True)
    temporary.rename(destination)


def roll_back_in_place(copy, directory):
    """Keep the inodes of the identity files, as a block-level snapshot does."""
    shutil.rmtree(directory / "data")
    shutil.copytree(copy, directory, dirs_exist_ok=True)


def copy_stopped_directory(cluster, source, destination):
    """Copy `source` to `destination` while node 1 is stopped. Its rollback is in place, so versions repeat."""
    cluster.stop_node(1, signal.SIGTERM)
    if destination == cluster.get_data_directory(1):
        roll_back_in_place(source, destination)
    else:
        copy_directory(source, destination)
    cluster.start_node(1)
    cluster.wait_until_ready()


def flip_byte(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def read_file_statuses(directory, pattern):
    """Return the `stat` of each match by path. Unlike `Path.glob`, it skips what a node removes meanwhile."""
    statuses = {}
    for path in (directory / name for name in glob.glob(pattern, root_dir=directory, recursive=True)):
        with contextlib.suppress(FileNotFoundError):
            statuses[path] = path.stat()
    return statuses


def find_files_containing(directory, marker):
    paths = []
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                if marker.encode() in path.read_bytes():
                    paths.append(str(path.relative_to(directory)))
    return paths


@contextlib.contextmanager
def attach_strace(cluster, node, *options, thread_id=None):
    """Trace all threads of `node`, or only `thread_id`, with the strace `options`, and yield the path of the trace."""
    require_root()
    require_programs("strace")
    trace = cluster.directory / f"node{node}.trace"
    target = ["-p", str(thread_id)] if thread_id else ["-f", "-p", str(cluster.processes[node].pid)]
    command = ["strace", "-y", "-o", trace, *target, *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            if "attached" not in (line := process.stderr.readline()):
                raise OSError(f"strace did not attach: {line}")
            yield trace
        finally:
            process.terminate()
            # strace can hang while it detaches from a stopped or dead thread whose call it delays.
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.communicate(timeout=2)
            process.kill()


@contextlib.contextmanager
def inject_fault(cluster, nodes, system_call, fault="error=EIO"):
    """Apply `fault`, in the syntax of strace's `inject`, to every `system_call` of `nodes`."""
    options = ["-e", f"trace={system_call}", "-e", f"inject={system_call}:{fault}"]
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(attach_strace(cluster, node, *options))
        yield


@contextlib.contextmanager
def fail_builds(cluster, node):
    """Keep the background threads of `node` from creating files, so that no seal or rewrite ends."""
    options = ["-e", "trace=openat", "-e", "inject=openat:error=EIO"]
    with contextlib.ExitStack() as stack:
        for path in Path(f"/proc/{cluster.processes[node].pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if (path / "comm").read_text().startswith("background"):
                    stack.enter_context(attach_strace(cluster, node, *options, thread_id=path.name))
        yield


def fill_volume(volume):
    with open(volume.path / "filler", "ab", buffering=0) as file:
        with contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(volume.path).free)
        with contextlib.suppress(OSError):
            while True:
                file.write(bytes(1 << 20))


def write_large_documents(cluster, collection, ids):
    """Use single writes, which a minority of full disks does not stop."""
    for path in (f"{collection}/documents/{id}" for id in ids):
        wait_until(lambda path=path: cluster.send(1, "PUT", path, {"text": LARGE_TEXT}).status == 200)


def damage_marker(cluster, node, marker):
    """Flip one byte of `marker` in each file of `node` that has it."""
    directory = cluster.get_data_directory(node)
    for name in wait_until(lambda: find_files_containing(directory, marker), 0):
        flip_byte(directory / name, (directory / name).read_bytes().index(marker.encode()))
