"""The user's environment has SLURM_EXACT=1, which is srun's default for `--exact`.

The manual's script then starts no node. Right: it runs. The control leaves that variable out.
"""

from cases.connectors.kit import CONTROL, end
from cases.outside.kit import write_fit
from cases.slurm.kit import real_slurm

with real_slurm(2) as slurm:
    write_fit(slurm.home, 2)
    slurm.submit("--nodes=2", "--export=ALL" if CONTROL else "--export=ALL,SLURM_EXACT=1")
    slurm.until(lambda: not slurm.state(), 120)
    fault = (
        not (slurm.home / "result/result.json").exists() and slurm.log().strip().splitlines()[-1]
    )
end(23, fault, "the fit ended")
