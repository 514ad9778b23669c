# reported-13: a big-endian DICOM record was blamed on its leads

**Found** in 0.6.0 by a model that worked as a tester. It was refused as "not the sum".

**Cause.** pydicom's decoder heeds neither the byte order nor `WaveformBitsStored`.

**Fix.** The stored samples are swapped and their sign is extended, and then scaled.

**Tests.** `test_dicom_samples_may_be_big_endian_and_have_unused_bits` in `tests/python/test_ecg.py`, and the case `patients/big_endian_dicom_blames_the_leads`.
