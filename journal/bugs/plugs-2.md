# plugs-2: `models build` took `-ffast-math` from the shell

**Found** by a model that tested plug-ins.

**How it showed.** With `CXXFLAGS="-O3 -ffast-math"`, one plug-in gave other digests on avx2 and avx512.

**Cause.** CMake reads `CXXFLAGS`, and the kernels' options did not undo reassociation.

**Fix.** `-fno-fast-math` follows the shell's flags, for the kernels, for a plug-in's link and for the engine's sources.

**Test.** `test_an_installed_package_builds_the_same_file` builds one of its two files under those flags.

**Cost.** None.
