"""The known issues, the table of open bugs and the cases agree."""

import re

from harness import ROOT
from runner import all_cases, table


def test_the_known_issues_are_the_open_bugs() -> None:
    entries = (ROOT / "docs/known-issues.md").read_text().split("\n### ")[1:]
    listed = {
        bug[1]: re.findall(r"tests/bugs/features/([\w/]+)\.py", entry)
        for entry in entries
        if (bug := re.match(r".* \(([a-z]+-\d+)\)\n", entry))
    }
    assert listed == table("open_bugs")


def test_each_open_bug_has_a_case() -> None:
    cases = set(all_cases())
    for bug, its_cases in table("open_bugs").items():
        assert its_cases and set(its_cases) <= cases, bug


def test_the_kinds_name_cases() -> None:
    kinds = table("kinds")
    assert {*kinds["quick"], *kinds["racy"]} <= set(all_cases())


def test_the_readme_has_a_line_for_each_known_issue() -> None:
    readme = (ROOT / "README.md").read_text()
    titles = re.findall(r"(?m)^### (.*)$", (ROOT / "docs/known-issues.md").read_text())
    assert [title for title in titles if title not in readme] == []
