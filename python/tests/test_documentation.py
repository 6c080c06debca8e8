"""Runs the examples of the documentation."""

import os
import re
import subprocess
import sys

import pytest
from conftest import BINARY, REPOSITORY, LocalCluster


@pytest.mark.parametrize(
    ("page", "language", "interpreter"),
    [("docs/getting-started.md", "sh", ["bash", "-euo", "pipefail"]), ("python/README.md", "python", [sys.executable])],
)
def test_examples_run(private_cluster: LocalCluster, page: str, language: str, interpreter: list[str]) -> None:
    blocks = re.findall(rf"^```{language}\n(.*?)^```", (REPOSITORY / page).read_text(), re.DOTALL | re.MULTILINE)
    assert blocks
    path = f"{BINARY.parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | {"RAFTSEARCH_URL": private_cluster.urls[0], "PATH": path}
    subprocess.run([*interpreter, "-c", "\n".join(blocks)], env=environment, check=True)
