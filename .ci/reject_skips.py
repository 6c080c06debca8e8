"""A pytest plugin that fails each skipped test, because `.ci/run` installs everything that the tests need."""

from collections.abc import Generator

import pytest

# `.ci/run` runs the S3 tests separately, and cannot enable io_uring in the kernel.
EXPECTED_REASONS = ("needs an S3 server", "needs io_uring")


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.skipped and isinstance(report.longrepr, tuple):
        reason = report.longrepr[2]
        if not any(expected in reason for expected in EXPECTED_REASONS):
            report.outcome, report.longrepr = "failed", f"CI expects this test to run. {reason}"
    return report
