# Leads on the readers, the Python package and the client

Models that tested these parts saw each once, or read it in the code. A model then tried them, those on readers also on 0.2.0.

| lead | outcome |
|---|---|
| a MultiIndex drops the receivers' names; ids are dropped beside `name(channel)` | labels-1 |
| `valid(n)` of electrodes is dropped; `z_slice(n)` is refused | labels-2 |
| a frame's attributes, wide brackets, bytes that are not UTF-8, a group among `coordinates` | labels-3 |
| a rounded mean, a lone `avg`, `LV max`, ditto marks in a short row | labels-4 |
| an unnamed index along time | labels-5 |
| coordinates of two dimensions | labels-6 |
| a stale `valid_range`; a fill and a step that xarray has unpacked | labels-7 |
| a read-only array that is made writable | labels-8 |
| `replace` forgets a missing image | labels-9 |
| a folder with `.h5:` or `:unit=` in its name | labels-10 |
| nodal values cross a gap | labels-11 |
| `--electrodes file.npz:a`; a failed `to-mesh` leaves a file | labels-12 |
| Ctrl-C while a preview is written; "Ctrl-C gives the result up" | labels-13; the message now says twice |
| "another version" is final at once | labels-14 |
| `vmap` of a gradient through `cond` | labels-15 |
| `adhex inputs` writes no receivers | labels-16 |
| fits that are rebuilt from `adhex inputs` end elsewhere; its regions count from 0, and it writes 0 outside the tissue | fixed by values-9. Electrodes, maps with a mask, weights or regions had the same digest, and pixels the same fields. Pixels that are held out get another draw, as the manual now says |
| a sparse image speaks for the wrong reading | fixed by callers-2: regions on opposite walls are doubted |
| a name with `#` or `Median`; the axes `j, i` or `y_mm`; an unnamed index of text; units in rows' labels; a header `id,px,py,pz`; a memo's stale hash; SIGPIPE | fixed by readers-3, values-4 to -6, hints-7 and -8, and reports-2, whose cases hold |
| a saved frame of dtype object is refused | it no longer is |
| a unit in the name of a Series is dropped | kept so: `frame["lat (s)"] * 1000` keeps that name, so using it would spoil sound input. The doubt `units` refuses such times |
| a column `accepted` of dates; a `.vtk` that ends on `CELL_DATA`; blocks whose nodes don't match; a one-row `%.17g` trace | kept so: each looks like an input that must be refused, and the message names the cure |
| `amplitude` as a quantity | missing in 0.2.0 too, with an error |
| a large plain HDF5 array before its flipped image (readers-9) | not settled. It is refused |
| two near nodes with no leader hide a far one | not shown, with 4 to 7 near nodes in four layouts: one that was asked goes last in the next race |
| each new Python call gives up after 10 s | by reading, can't happen: a process's calls share their first contact |
| `Client::end` takes any `bad_input` for a job that has gone | by reading, the leader's other refusals can't come: it stops only a fit, and removes only what is released |
| `Client::end` does not cancel a stranded job; an interrupted `run` leaves a job that is not released | by reading, true, and nothing is lost: the job stays until it is removed |
| a download forgets a node before inputs are sent again | not settled. It needs all holders of an input to end, and then refuses the job |
| a function's old inputs stay for 5 minutes | as the manual says |
| an unnamed index 11 to 14 is refused as "headed 0, 1, ..." | the message now has its numbers |
| an unnamed index 4, 2, 1, 3 beside receivers `E1` to `E4` keeps its order | kept so: `sort_values` on both frames gives the same (axes-2) |
| unnamed columns in seconds; a coordinate with bytes that are not UTF-8 | labels-5 and -3 |
| an interrupt comes out as a `TypeError`; a refusal for 2 GiB of unanswered requests ends the call | not settled |
| since sheets-6, a joined pair is a second list of text, which switches off the check for one misplaced name; an array with three repeating lists has them all joined | not settled, and not tried |
| the check of sheets-7 may refuse labels whose numbers permute an unrelated column; one list that agrees ends it; `A'1` is spelled like `A1` | not settled, and not tried |
