"""A fit on a coarse grid loses a node again and again while it works out its trust. Between two
faults it has 40% of the time that its trust takes undisturbed, which is over two of its six
probes."""

import signal

from cases.harness import jobs
from cases.harness.machines import machines
from cases.promises.common import harass_its_trust

with machines(3, threads=1) as c:
    c.up()
    harass_its_trust(
        c,
        jobs.write(c.root / "jobs", "trust-1", grid={"blocks": [1, 1, 1]}, fit={"iterations": 3}),
        0.4,
        signal.SIGKILL,
    )
