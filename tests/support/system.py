"""Binaries, commands, and what a test requires of the machine."""

import ctypes
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
BINARY = Path(os.getenv("RAFTSEARCH_BINARY", REPOSITORY / "target/debug/raftsearch")).absolute()
CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000


def can_isolate():
    return os.geteuid() == 0 and shutil.which("ip") is not None


def unshare_namespace(flag):
    """Move the calling thread, and the threads and processes that it starts, to a new namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(flag):
        raise OSError(ctypes.get_errno(), f"unshare({flag:#x}) failed")


def require_root():
    if not can_isolate():
        pytest.skip("needs root and iproute2")


def require_programs(*names):
    if missing := [name for name in names if not shutil.which(name)]:
        pytest.skip(f"needs {', '.join(missing)} in PATH")


def get_release_binary(format_version):
    variable = f"RAFTSEARCH_VERSION_{format_version}_BINARY"
    if variable not in os.environ:
        pytest.skip(f"needs {variable}")
    return Path(os.environ[variable]).absolute()


def run_command(*arguments, binary=BINARY, prefix=(), environment=None, timeout=120, **options):
    """Run a `raftsearch` subcommand, and return its `CompletedProcess` with the output as text."""
    command = [str(part) for part in (*prefix, binary, *arguments)]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
    return subprocess.run(command, text=True, timeout=timeout, env={**os.environ, **(environment or {})}, **options)


def run_checked_command(*arguments, **options):
    result = run_command(*arguments, **options)
    if result.returncode != 0:
        raise subprocess.SubprocessError(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
    return result


def poll_until(predicate, timeout):
    """Return the first truthy result of `predicate()`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.05)
    return result


def wait_until(predicate, timeout=60, describe=lambda: ""):
    """Return the first truthy result of `predicate()`, or raise `TimeoutError` with the text of `describe()`."""
    if result := poll_until(predicate, timeout):
        return result
    raise TimeoutError(f"the condition did not hold within {timeout} s. {describe()}")
