"""Locates the built TypeScript client."""

import shutil

import pytest

from support.system import REPOSITORY


def require_package():
    """Return the directory of the package, or skip the test if it is not built."""
    directory = REPOSITORY / "typescript"
    if not shutil.which("npm") or not (directory / "dist/index.js").exists():
        pytest.skip("it needs Node.js 20 or later, and `npm ci && npm run build` in typescript/")
    return directory
