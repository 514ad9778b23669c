"""All machines boot without the archive's mount, and see an up-to-date copy under its mount point.
What shows as archived must survive the loss of all machines. In `control` they have the mount.
Needs root."""

import shutil

from cases.remnants.kit import lose_all_after_a_boot_without_the_mount

lose_all_after_a_boot_without_the_mount(shutil.copytree)
