"""Runs each bug's cases. Those of an open bug are expected to fail."""

import os

import pytest
from runner import BugShowsError, all_cases, run_case, table

CONTROL = bool(os.environ.get("ADHEX_CONTROL"))


def marked(case: str) -> object:
    kinds = table("kinds")
    marks = [] if case in kinds["quick"] else [pytest.mark.long]
    bugs = [bug for bug, cases in table("open_bugs").items() if case in cases]
    if bugs and not CONTROL:
        strict = case not in kinds["racy"]
        marks.append(pytest.mark.xfail(reason=", ".join(bugs), raises=BugShowsError, strict=strict))
    return pytest.param(case, marks=marks)


@pytest.mark.parametrize("case", [marked(case) for case in all_cases()])
def test_case(case: str) -> None:
    run_case(case, CONTROL)
