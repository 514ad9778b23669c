# A report that a cardiologist reads

## The problem
The report showed three bare planes of colour for each array: no axes, no isochrones, no sites, S/m alone, and nothing that looked like a heart.
Tissue that no electrode had seen looked as healthy as any other. The page had to stay one file, made by the command, with no network.

## Drawing the heart
| option | why, or why not |
|---|---|
| three.js, which Debian has at release 111 | not tried. Each report would carry the library, and need WebGL, which a remote desktop may lack. Isochrones and the pointer's value would still need code of our own |
| a few fixed views, drawn in C++ | not tried: they don't turn |
| **a depth buffer on a plain canvas** | 250 lines of script. A frame takes 31 ms for the ventricles at 1.3 mm and 7 ms for a slab, in headless Chromium on a loaded machine |

With each pixel's value at hand, an isochrone is a change of band between two pixels, and the pointer's reading is a look-up. Only a surface is
carried, so a cut can't show the values inside the wall; the planes do. The back of a face is seen only from within a wall, which gives the cut its colour for free.

The planes are SVG from C++, so they print, and need no script. The policy admits the one script by its hash, and users' text reaches the page
only through one escaping function, the scene's JSON included.

## A surface of bounded size
Taking every nth cell would put holes in a thin wall. So a voxel of several cells is tissue if any of them is, and the one nearest its middle stands
for it. A vertex takes both its place and its value from the mean of the same cells, so a linear field is exact there, and isochrones don't follow the staircase.

| four steps of a gradient | the page, before → after | the whole run's user time, before → after |
|---|---|---|
| 24 × 16 × 8 | 8 → 86 kB | 0.07 → 0.08 s |
| 256 × 256 × 128 | 31 → 796 kB | 2.60 → 2.73 s |
| the ventricles at 0.5 mm | 66 → 1,062 kB | 2.18 → 2.47 s |

Times are medians of three runs in turns. A masked grid pays one more pass over its mask. A random mask of 330 × 330 × 36 cells with a map of pure noise
gives 0.9 MB, and the ventricles' fit 1.7 MB. No grid above 2^27 cells was tried.

## What the screenshots showed
- We first hatched the cells that equal a bound. A fit that reported 23% of its cells on a bound had only a small patch hatched, since the last smoothing
  moves most of them just off it. The mark is now "within 1%", and a test holds it to the reported share.
- A cut showed the electrodes that lay behind the cut wall, as if they were in it.
- The apparent speed's scale was spent on the walls and the source, where the times are flat. It now ends at twice the median.
- Percentiles alone hid a scar of under 5% of the tissue, so the table also gives the least value.

## The tests
They read the page as a person does: an isochrone's place in mm comes from the axes' own numbers, and is looked up in `activation_0.npy`. In three
dimensions they use the pointer and the keys, and a determinant shows that the view is not mirrored. Only Chromium was run.
