"""`verify` fails a wrong derivative however small its share, and passes sound jobs."""

import numpy as np
import pytest
from harness import adhex, adhex_json
from model_jobs import save, write
from plugins import SOURCES, build

SHAPE = (40, 24, 1)
# The job's dt is none that the trials of a plug-in take.
WRONG_SIGN = """
template <class X>
auto same(const X& x, double dt) {
  if constexpr (is_dual<X>) {
    return chain(value_of(x), 0 * value_of(x) + (dt == 0.03 ? -1 : 1), x);
  } else {
    return x;
  }
}

struct"""


def sheet(sigma_l, sigma_t, **beat):
    ball = {"center": [0, 0, 0], "radius": 2, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "gradient",
        "grid": {"shape": SHAPE, "spacing": 0.25},
        "time": {"duration": 35},
        "tissue": {"sigma_l": sigma_l, "sigma_t": sigma_t},
        "beat": [{"stimulus": [ball]} | beat],
    }


@pytest.mark.parametrize(
    "seed",
    [
        20,
    ],
)
def test_a_kink_within_one_step_fails_no_job(seed, tmp_path):
    random = np.random.default_rng(seed)
    sigmas = round(random.uniform(0.2, 0.35), 3), round(random.uniform(0.08, 0.12), 3)
    x, y, _ = 0.25 * np.indices(SHAPE)
    times = save(tmp_path, "times", np.hypot(x, 1.6 * y) * round(random.uniform(1.5, 3), 2))
    adhex("verify", write(tmp_path, "job", sheet(*sigmas, observed=times)), "--threads", 1)


def test_a_job_near_a_perfect_fit_verifies(tmp_path):
    truth = write(tmp_path, "truth", sheet(0.3, 0.1) | {"kind": "forward"})
    adhex("run", truth, "--threads", 1, "--out", tmp_path / "out")
    noise = np.random.default_rng(0).normal(0, 1e-4, SHAPE)
    times = save(tmp_path, "times", np.load(tmp_path / "out/activation_0.npy") + noise)
    adhex("verify", write(tmp_path, "job", sheet(0.3, 0.1, observed=times)), "--threads", 1)


def test_a_wrong_slope_fails_beside_a_far_larger_one(tmp_path, monkeypatch):
    source = SOURCES["fitzhugh"].replace("(v - a)", "(v - 0.13 - same(a, dt))")
    build(source.replace("\nstruct", WRONG_SIGN), tmp_path / "models")
    monkeypatch.setenv("ADHEX_MODELS", str(tmp_path / "models"))
    job = sheet(0.3, 0.1, cotangent=1) | {"differentiate": ["sigma_l", "a"]}
    job |= {"model": {"name": "fitzhugh", "a": 1e-7}, "time": {"dt": 0.03, "duration": 35}}
    checks = adhex_json("verify", write(tmp_path, "job", job), "--threads", 1, code=3)["checks"]
    (failed,) = [check["name"] for check in checks if not check["passed"]]
    assert failed.endswith("by a")
