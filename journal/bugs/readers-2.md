# readers-2: coordinates of pixels' edges were taken for their centres

**Found by** a model that tested the fixes of the readers. No release had it.

**How it showed.** A map with n + 1 coordinates moved by half a pixel.

**Cause.** reports-14's fix cut any longer scale, as an unlimited axis needs.

**Fix.** One coordinate too many along x, y or z may mean either, and is refused. 0.2.0 dropped such coordinates, with their sense and spacing.

**Test.** The quick case `files/edges_are_taken_for_centres`.
