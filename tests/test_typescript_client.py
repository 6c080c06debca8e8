"""Runs the TypeScript client's tests that need a cluster."""

import os
import re
import signal
import subprocess
import tarfile

import pytest

from support.cluster import Cluster
from support.system import wait_until
from support.typescript import require_package


@pytest.fixture
def package():
    return require_package()


@pytest.fixture
def cluster(package, monkeypatch):
    with Cluster(use_tls=True) as cluster:
        monkeypatch.setenv("RAFTSEARCH_URL", ",".join(cluster.list_urls()))
        monkeypatch.setenv("RAFTSEARCH_API_KEY", cluster.admin_key)
        monkeypatch.setenv("RAFTSEARCH_CA_FILE", str(cluster.credentials / "ca.pem"))
        yield cluster


def test_calls(package, cluster):
    subprocess.run(["node", "--test", "test/cluster/calls.test.js"], cwd=package, check=True, timeout=300)


def test_example_of_the_readme_compiles_and_runs_with_the_packed_package(package, cluster, tmp_path):
    subprocess.run(["npm", "pack", "--ignore-scripts", "--pack-destination", tmp_path], cwd=package, check=True)
    with tarfile.open(next(tmp_path.glob("*.tgz"))) as archive:
        archive.extractall(tmp_path / "node_modules")
    (tmp_path / "node_modules/package").rename(tmp_path / "node_modules/raftsearch")
    os.symlink(package / "node_modules/lossless-json", tmp_path / "node_modules/lossless-json")
    example = "".join(re.findall(r"```ts\n(.*?)```", (package / "README.md").read_text(), re.DOTALL))
    mistake = '// @ts-expect-error\n() => tickets.search({ syntax: "lucene" });\n'
    (tmp_path / "example.mts").write_text(example + mistake)
    compiler = [package / "node_modules/.bin/tsc", "--strict", "--module", "nodenext", "--target", "es2022"]
    subprocess.run([*compiler, "example.mts"], cwd=tmp_path, check=True)
    assert subprocess.check_output(["node", "example.mjs"], cwd=tmp_path, text=True, timeout=60) == "[ '1' ]\n"


def test_sessions_read_their_appends_once_while_nodes_fail(package, cluster):
    collection = cluster.create_collection(shards=3)

    def wait_for_appends(node):
        def count_lines():
            return sum(it["text"].count("\n") for it in cluster.scroll_documents(collection, node).values())

        minimum = count_lines() + 50
        wait_until(lambda: process.poll() is not None or count_lines() >= minimum)

    # The program ends with its standard input.
    with subprocess.Popen(["node", "test/cluster/append-load.js"], cwd=package, stdin=subprocess.PIPE) as process:
        wait_for_appends(1)
        cluster.restart_node(1, signal.SIGKILL)
        wait_for_appends(3)
        cluster.signal_node(2, signal.SIGSTOP)
        try:
            wait_for_appends(3)
        finally:
            cluster.signal_node(2, signal.SIGCONT)
    assert process.returncode == 0
