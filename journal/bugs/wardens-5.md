# wardens-5: restored plug in fit loses its iterations

**Found** by a model working as a tester. It is open.

**How it showed.** A plug-in's unfinished fit that is restored from an archive of 0.4.0 has no preview.

**Test.** `wardens/restored_plug_in_fit_loses_its_iterations`, which is expected to fail.
