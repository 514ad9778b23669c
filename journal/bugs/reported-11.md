# reported-11: `adhex.heart` and `adhex.mesh` could not start with the oldest VTK that they allowed

**Found** in 0.6.0 by a model that worked as a tester. 9.2 has `vtkExtractCells` in another module.

**Cause.** Nothing had run with the least versions.

**Fix.** They ask for 9.3.

**Tests.** Only the case `patients/oldest_allowed_vtk_cant_be_imported`, which installs that version.
