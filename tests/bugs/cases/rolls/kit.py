"""What the cases of the tester rolls share. It builds on admin/kit.py."""

from cases.admin.kit import ADHEX, CONTROL, calm, conclude, job, lab  # noqa: F401
