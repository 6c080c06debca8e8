"""Isolates each test's network and mounts, where the user may do so."""

import os
import subprocess

import pytest

pytest.register_assert_rewrite("support")

from support.system import CLONE_NEWNET, CLONE_NEWNS, can_isolate, unshare_namespace  # noqa: E402


@pytest.fixture(scope="session", autouse=True)
def isolate_mounts():
    if can_isolate():
        unshare_namespace(CLONE_NEWNS)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@pytest.fixture(autouse=True)
def remove_proxy_variables(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


@pytest.fixture(autouse=True)
def isolate_network():
    if can_isolate():
        unshare_namespace(CLONE_NEWNET)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
