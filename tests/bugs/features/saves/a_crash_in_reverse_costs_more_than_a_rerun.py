"""A node is killed two thirds into the reverse pass, and is back at once. Undisturbed, the job
computes 6,300 steps' worth of cells."""

from cases.harness.machines import machines
from cases.promises.common import conclude, crash_onto_little_memory, steps_of

with machines(4, threads=1) as c:
    id, shown = crash_onto_little_memory(c, 900)
    computed, _ = steps_of(c, id)
    conclude(
        computed < 6300 + 2400,
        f"with reverse step {shown['saved_step']} of 2,400 saved, the job computed "
        f"{computed:.0f} steps; 6,300 would do",
    )
