# A heart from a segmentation

## The problem
`to-grid` ignored a surface's labels, and made the ventricles isotropic. A model that tried adhex as a new user wrote 55 dense lines to get fibres, a fast layer, sites and electrodes.

## One form for all inputs
Each input becomes a mask, and a cloud of points on its smoothed surface. Each point faces the left or the right cavity, the outside, or a cut. The rules see nothing else, and work in the world's coordinates, so a mirrored order of voxels can't reach the fibres.

| question | options | choice |
|---|---|---|
| depth | Bayer's Laplace fields; a ratio of distances, as Potse and others | Distances. They need no solver. A Laplace field is not linear in a curved wall: by formula it is 0.58 in the middle of a sphere's wall from 25 to 35 mm, which is 10 degrees of helix |
| thick slices | nearest voxel; interpolated distances | Distances, of the whole heart and of each pool. A thin wall that shifts between two slices of 10 mm then stays whole |
| label numbers | guess them; ask | Ask. Public data sets swap the numbers of the two pools. A right wall over 1.5 times the left one is refused as swapped |
| cavities of a bare mask | convex hull; rays | A cell is in a cavity if 16 of 26 rays meet the wall |

## What failed
| try | what was seen | now |
|---|---|---|
| One threshold of rays | The mean ventricles' cavities met above the septum at 17 of 26, and the heart was silently taken for one ventricle | They are told apart at 18 or more, and grown back |
| The base is where the normal is along the axis | The noisy normals of the inner rim counted as epicardium. On an ellipsoid, the 99th percentile of the error was 31 degrees | A cut faces up, beside the blood, and the epicardium away from it: 5.2 degrees |
| Distances to the rounded rim | Up to 11 degrees in the top layer. Weighing those cells less made it 18 | The sides are continued from two cells below the cut: 4.5 at the 99th percentile, 1.3 in the median and 7 at most |
| Refuse if 1% of the wall is not simulated | A rough CT was refused at every spacing, for its bumps | Only wall that is over a cell from any simulated one counts |
| Cells on the faces of 0.5 mm voxels | The ties all fell outside: 136 ml for 145 | The grid is shifted by a thousandth of a voxel |
| A stimulus of three cells' radius | It did not capture in a heart of a rabbit's size | 3 mm, as in `to-grid` |

## The sites and the ECG
The fast layer has 4.5 S/m against 0.66, and the signal is weighed by the conductivity. So the spread along the endocardium outweighs the spread through the wall, and the QRS points away from the sites.
On the mean ventricles of Schuler and others (2021), at 1 mm:

| heights of the five sites, from the apex | top of the fast layer | last activation | lead II |
|---|---|---|---|
| 0.5, 0.75, 0.35, 0.4, 0.45, as Durrer's text reads | 0.85 | 98 ms | negative, with a positive aVR |
| 0.6, 0.8, 0.55, 0.55, 0.6 | 0.95 | 75 ms | positive |
| 0.65, 0.8, 0.6, 0.6, 0.65 | the base | 83 ms | positive, and V1 to V6 turn from negative to positive at V3 |
| 0.75, 0.8, 0.7, 0.7, 0.75, with the last 20 degrees further forward: chosen | the base | 92 ms | the same, and almost twice as large |

So the heights were chosen on one heart, for a normal QRS. They are no measurement.

The limb leads' root mean square is 0.56 and 0.61 of the chest leads' in two real records. With the limbs' electrodes at the shoulders and the hip it was about 0.12 here, and at half those distances it is 0.25. The missing torso was blamed, wrongly. These are that ratio for the third row's activation map, with the signals summed anew in NumPy:

| sources | infinite bath | uniform torso, solved on 7 mm cells |
|---|---|---|
| as in the job | 0.21 | 0.27 |
| the fast layer weighed as muscle | 0.31 | 0.33 |
| one dipole along the long axis | 0.54 | |

So the cause was the beat. Fronts that run up and down from sites at middle height cancel far away, while the chest's electrodes still see the nearest ones. Six other sets of sites gave 0.17 to 0.46, and the last of these is the fourth row.
It was chosen on the mean heart. Six hearts that were made from it gave 0.41 to 0.54, and a heart of ellipsoids, whose shape had no part in the choice, 0.49. The dilated heart now takes 119 ms.

## A second model's attempts to break it
| input | what came out, with exit code 0 | now |
|---|---|---|
| thick slices under an sform of ones, with or without the true pixdim | a heart of a ninth of the volume | The header's two sizes must agree, and the cavity must be deeper than half a ball |
| an sform and a qform that are mirror images | the sform's handedness | refused |
| the labels of the wall, the left and the right blood taken in a cycle | a wall made of the right blood | refused, as too flat |
| `--lv` and `--rv` swapped on walls that are as thick | sites and septal fibres of the wrong side | The left cavity is the rounder: 0.66 to 0.88 against 0.51 to 0.63, as the mean cosine between the lining's normal and the way to its centre |
| a mesh's labels of the base, the epicardium and the right cavity mixed up; both pools as `--lv` | fibres up to 90 degrees off | The epicardium must be larger than the base, the right lining hollow, and the left one in one piece |
| a mesh in cm | a mouse's heart | It needs `--unit` |
| nine stray voxels of the right blood | They got a wall, which moved the sites by up to 10 mm. Far away, they got the heart refused for its size | Islands are left out first |
| slices that end before the apex | The cut counted as epicardium: 39 to 46 degrees at the 99th percentile | It is a cut: 8 to 11 |

The worst fibres of an ellipsoid lay under the base's cut and round the apex. In three orientations, the worst of a tenth of the cells was 7.3 to 9.5 degrees off, as a whole angle.
Continuing the sides from a patch of 30 points gave 6.4 to 8.2. With 40 points, and the wall's normal smoothed over three cells for two, it is 5.2 to 5.4. Weighing the long axis's rings by area gained nothing.
Over all cells beyond 8 mm from the axis, 5 to 27 of 56,000 helix angles are still over 5 degrees off, and the worst is 6.3.

Two causes remained. The cells' steps leave ripples in the sides, and the long axis was up to 1.6 degrees off, since the points lie more densely where a side is askew to the grid. These are the worst helix angles:

| change | the three orientations above | random ones |
|---|---|---|
| none | 5.2 to 6.1 | |
| each point moves towards its patch, three times, without shrinking | 3.6 to 4.6 | up to 6.7; 3 of 9 over 5 |
| the rings are also weighed by area: chosen | 3.2 to 4.5 | up to 5.9; 5 of 12 over 5, in at most 26 cells |
| the sides are continued from 1.3, 1.6, 2.5 or 3 cells below the cut, for 2 | | up to 10.9, 5.9, 7.2 and 8.1 |

So the target of 5 degrees for every cell is still missed, by the depth; where it was looked at, in the top layer under the cut.

## Trabeculae and mirrors
Two papillary muscles in the wall's label turned the fibres by 28 degrees at the 99th percentile. Now the wall's thickness, as seen from its other side, is opened with a disc, and muscle beyond it does not count for the depth. It is still simulated, so a bump that was misjudged costs only some degrees of helix.

| what marks a bump, beside its height | two papillary muscles | 60 ridges of 2 mm | smooth mean heart's cells taken |
|---|---|---|---|
| it is within the lining's convex hull | 4.8 degrees | 4.1 | 1.7%, at the base and where walls meet |
| it is deep in that hull, and away from the cut | 4.7 | 6.7 | 0.7% |
| its lining is convex, and the cut's rim counts for distances: chosen | 4.9 | 4.7 | 0.4%, in a skin on the septum |

The smooth wall has 4.2. The worst cell is 10 to 12 degrees off. The step takes about 2 s. No real trabeculae were tried.
Specks of wrong labels made a quarter of one wall pass for trabeculae, so only each side's largest piece counts. That showed an older fault: with 0.3% of the voxels wrong, specks of blood in the wall were endocardium, and the fibres were 68 degrees off at the 99th percentile. Such specks are now muscle.

Two ellipsoids are their own mirror image, so the labels can't show a handedness. The heart's lie can: it is compared with the usual one under all eight signs of the axes. Four of those are mirrors. By the volume of their neighbourhoods, about 1 in 7 hearts that were turned at random are asked about too, and 1 in 4 lone left ventricles.

## Times
Each is one run of the whole command on three shared cores, with 1.3 s of imports.

| input | cells | seconds | memory | last activation |
|---|---|---|---|---|
| the mean ventricles' labelled surface | 144,523 | 4.7 | 0.36 GB | 83 ms |
| their bare mask at 0.5 mm | 144,712 | 9.0 | 0.75 GB | 83 ms |
| the same as 12 tilted slices of 10 mm, with no right wall | 163,189 | 4.6 | 0.40 GB | 87 ms |
| the same as 512 x 512 x 363 oblique voxels | 139,692 | 11; 23 before fine voxels were skipped | 0.63 GB | 85 ms |
| the same at a quarter of the size | 69,195 | 5.8 | 0.36 GB | 12 ms |

These had the third row's sites; today's take about 9 ms longer. The last three were made from the mask. No patient's own segmentation was tried.
A wall that was 12 mm thicker, a heart 1.45 times as wide, shifted slices with no apex, and specks of wrong labels also gave jobs that ran unedited, in 81 to 111 ms.

A script that writes an array's axes as z, y, x makes a mirror image that is also turned. We first asked about every heart that does not lie as hearts do in RAS or LPS. That refused the public mean ventricles, which lie in their atlas's own frame, so it was not kept.
The two reversed frames are now among the mirrors that are compared. Any other left-handed frame contradicts its file's format, and nothing in the file shows it, so the manual states that as a limit of the input.

## Real stacks
The rules above had met only made-up hearts. These are the end-diastolic labels of ACDC (Bernard and others, 2018), from a copy with no geometry. They got pixels of 1.5 mm, slices of 10 mm (5 or 7 in long stacks) and the usual lie. None was held back.

**Holes.** A stack now has each distance within its own slice. Linear interpolation then keeps the difference of the inner and the outer distance, which is the wall's thickness. A bare mask's hollows are what its ring encloses, and the wide bays of its convex hull, since an open ring beside a closed one would otherwise get a lid.

| try, on the first 49 hearts | what was seen |
|---|---|
| distances within slices, and a finer spacing wherever the simulated cells leak | no holes, but 12 hearts went to 0.7 or 0.5 mm for walls of one pixel, which is 3 to 8 times the cells |
| the wall is also made up to three cells or two pixels thick: chosen | no holes, and 1 mm in all 20 that were run again |

**Trabeculae.** These labels count them as blood, so all that are found are false. With a least height of 1.2 slices, nine hearts in ten have at most 0.2% of their cells taken, against 8.4% in the median before. So a papillary muscle that is labelled as wall in a thick stack now bends the fibres.

**The base.** Patient 47's two openings cancel. Our first guess was that the lining of a tube faces least along it. That was 17 degrees off, and the ends were then not found, so rays find the openings.
The rings' centres drew patient 38's axis 95 degrees aside, since its cavity is wider than long. An axis over 53 degrees from the opening's is now dropped.

The other 50 hearts were run once, after all of this. All were taken at 1 mm and stood upright. One had a hole in 0.01% of its rays, and the worst had 5.3% of false trabeculae. Two axes of the 99 are still over 35 degrees from their slices' normal.
