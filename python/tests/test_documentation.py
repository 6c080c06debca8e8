"""Runs the examples of the documentation."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, LocalCluster

SHELL = ["bash", "-euo", "pipefail", "-c"]


def list_blocks(page: str, language: str) -> list[str]:
    blocks = re.findall(rf"^```{language}\n(.*?)^```", (REPOSITORY / page).read_text(), re.DOTALL | re.MULTILINE)
    assert blocks
    return blocks


def run_script(cluster: LocalCluster, directory: Path, interpreter: list[str], blocks: list[str]) -> None:
    path = f"{BINARY.parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | {"RAFTSEARCH_URL": cluster.urls[0], "PATH": path}
    subprocess.run([*interpreter, "\n".join(blocks)], cwd=directory, env=environment, check=True)


@pytest.mark.parametrize(
    "page",
    [
        "docs/api.md",
        "docs/search.md",
        "docs/ranking.md",
        "docs/synonyms.md",
        "docs/changes.md",
        "docs/chunks.md",
        "docs/import-export.md",
    ],
)
def test_shell_examples_run(private_cluster: LocalCluster, tmp_path: Path, page: str) -> None:
    run_script(private_cluster, tmp_path, SHELL, list_blocks("docs/getting-started.md", "sh") + list_blocks(page, "sh"))


def test_examples_of_several_pages_run_in_order(private_cluster: LocalCluster, tmp_path: Path) -> None:
    pages = ["getting-started", "tokens", "analyzers", "vector-types", "vector-search", "hybrid-search"]
    pages += ["splits", "reindexing", "routing"]
    blocks = [block for page in pages for block in list_blocks(f"docs/{page}.md", "sh") if "bench" not in block]
    fail_on_error_status = 'curl() { command curl -sS --fail-with-body "$@"; }'
    run_script(private_cluster, tmp_path, SHELL, [fail_on_error_status, *blocks])


def test_readme_requests_succeed(private_cluster: LocalCluster, tmp_path: Path) -> None:
    [block] = [block for block in list_blocks("README.md", "sh") if "\ncurl " in block]
    requests = block[block.index("\ncurl ") :].replace("curl ", "curl --fail-with-body ")
    script = re.sub(r"localhost:770(\d)", lambda match: private_cluster.urls[int(match[1]) - 1], requests)
    run_script(private_cluster, tmp_path, SHELL, [script])
    fail_on_error_status = 'curl() { command curl -sS --fail-with-body "$@"; }'
    run_script(private_cluster, tmp_path, SHELL, [fail_on_error_status, *list_blocks("docs/getting-started.md", "sh")])


def test_python_examples_run(private_cluster: LocalCluster, tmp_path: Path) -> None:
    run_script(private_cluster, tmp_path, [sys.executable, "-c"], list_blocks("python/README.md", "python"))
