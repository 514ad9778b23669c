"""A statement stands where no reader weighs it: in `conversion` as text, in `coordinates`, or in
a NIfTI header's `descrip`.

Right: the file is refused until it is described, as it is under any other attribute.
The control describes each input.
"""

import h5py
import nibabel
import numpy as np
from cases.connectors.kit import (
    CONTROL,
    ELECTRODES,
    job,
    judge,
    loss,
    scratch,
    table,
    truth,
    with_leads,
)


def dataset(name, values, **attributes):
    with h5py.File(name, "w") as file:
        file.create_dataset("data", data=values).attrs.update(attributes)
    return name


def given(file, **description):
    return {"data": file} | description if CONTROL else file


with scratch():
    times, _, signals = truth()
    ecg = dataset("ecg.h5", signals * 200, conversion="200 counts per mV")
    places = dataset("places.h5", np.multiply(ELECTRODES, [-1, -1, 1]), coordinates="LPS")
    affine = np.diag([0.25, 0.25, 0.25, 1])
    affine[:2, 3] = -4, -3
    image = nibabel.Nifti1Image(2 * times, affine)
    image.header["descrip"] = b"activation in frames at 2000 Hz"
    nibabel.save(image, "map.nii")
    plain = table("ecg.csv", ["A,B,C"], signals.T)
    jobs = {
        'conversion = "200 counts per mV"': with_leads(
            observed_signals=given(ecg, gain=0.005, rate=1000, unit="mV")
        ),
        'coordinates = "LPS"': with_leads(
            positions=given(places, frame="LPS", unit="mm"), observed_signals=plain
        ),
        "descrip with frames at 2000 Hz": job(observed=given("map.nii", gain=0.5, time_unit="ms")),
    }
    judge(11, {form: loss(keys) for form, keys in jobs.items()})
