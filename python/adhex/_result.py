"""What a job found."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]


@dataclass(frozen=True, eq=False)
class Result:
    """A result's folder, in memory: `info` is its result.json, and `arrays` its other files."""

    info: dict[str, Any]
    arrays: dict[str, Array] = field(repr=False)

    def __getitem__(self, name: str) -> Array:
        """An array by its name: "activation_0", "grad_sigma_l", or a fit's "sigma_l"."""
        return self.arrays[name]

    @property
    def loss(self) -> float:
        """For a fit, with the regulariser."""
        return float(self.info["loss"])

    @property
    def digest(self) -> str:
        """Equal for results with equal bits."""
        return str(self.info["digest"])

    def activation(self, beat: int = 0) -> Array:
        """Times in ms; NaN where there is no tissue, or where no front came."""
        return self[f"activation_{beat}"]

    def traces(self, beat: int = 0) -> Array:
        """Of a beat with receivers: a row for each receiver, and a column for each step."""
        return self[f"traces_{beat}"]

    def gradient(self, parameter: str) -> Array:
        """The derivative of the loss with respect to the parameter's value in each cell."""
        if parameter == "fibres":
            return np.stack([self[f"grad_fibre_{axis}"] for axis in "xyz"], axis=-1)
        return self[f"grad_{parameter}"]
