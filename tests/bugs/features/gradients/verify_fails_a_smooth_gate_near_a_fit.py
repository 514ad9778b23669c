"""`verify` must pass a built-in cell with `gate_width = 0.02`, whose `sigma_l` is 0.1% from the
truth. Its gradient is right: a secant that spans 0.2% agrees. The control has the default gate."""

import json

from cases.grain.kit import command, end, is_control, run

beat = {"stimulus": [{"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}


def job(kind, sigma_l):
    return {
        "kind": kind,
        "model": {"name": "mitchell-schaeffer"} | ({} if is_control() else {"gate_width": 0.02}),
        "differentiate": ["sigma_l"],
        "grid": {"shape": [24, 16, 1], "spacing": 0.25},
        "time": {"dt": 0.02, "duration": 30},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.12},
        "beat": [beat],
    }


beat["observed"] = run(job("forward", 0.3003))["activation_0"]
above, below = (run(job("gradient", sigma))["loss"][0] for sigma in (0.3003, 0.2997))
miss = run(job("gradient", 0.3))["grad_sigma_l"].sum() / ((above - below) / 0.0006) - 1
done = command("verify", job("gradient", 0.3), "--json", "--nodes", 1, "--threads", 1)
failed = [check for check in json.loads(done.stdout)["checks"] if not check["passed"]]
end(
    done.returncode != 0,
    f"the gradient is {abs(miss):.2%} from its secant, and `verify` exits with {done.returncode}"
    + "".join(f"; {check['name']}: {check['error']:.1%}" for check in failed),
)
