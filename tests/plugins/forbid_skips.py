"""A pytest plugin that fails each skipped test, because CI provides everything that the tests need."""

from collections.abc import Generator
from typing import TypeVar

import pytest

# CI cannot install a feature of the kernel.
EXPECTED_REASONS = {"Skipped: needs io_uring"}

Report = TypeVar("Report", pytest.TestReport, pytest.CollectReport)


def fail_unexpected_skip(report: Report) -> Report:
    # An expected failure also counts as skipped, but has no such tuple.
    if report.skipped and isinstance(report.longrepr, tuple) and report.longrepr[2] not in EXPECTED_REASONS:
        report.outcome, report.longrepr = "failed", f"CI does not expect this skip. {report.longrepr[2]}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    return fail_unexpected_skip((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report() -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    return fail_unexpected_skip((yield))
