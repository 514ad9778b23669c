"""All machines boot without the archive's mount, and share an empty folder under its mount point.
What shows as archived must survive the loss of all machines. In `control` they have the mount.
Needs root."""

from cases.remnants.kit import lose_all_after_a_boot_without_the_mount

lose_all_after_a_boot_without_the_mount(lambda _, below: (below / "cluster").mkdir(parents=True))
