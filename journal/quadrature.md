# Nodal quadrature: more accuracy from a cell

## The problem
On the Niederer slab at 0.1 mm the far corner was 15% late, against the quoted 42.8 ms. The corners along the axes were much nearer their
limits, so oblique fronts were the suspect. With a lumped mass, the exactly integrated stiffness averages each second difference over the two
other axes, with weights of 1/6, 2/3 and 1/6. That weakens the diffusion of any wave that varies along them too.

## The options
The kernel's modes meet the quadrature in one number, the mean square `q` of a coordinate across an element. So a rule is a run-time constant.
It needs no further build of the kernels, and a constant was in a register or on the stack before too.

| rule | q | P8 at 0.5, 0.2 and 0.1 mm | order | built |
|---|---|---|---|---|
| Gauss points | 1/3 | 141.6, 63.1, 49.24 | 1.53, with 0.05 mm | yes |
| the corners | 1 | 126.2, 54.5, 44.87 | 2.08 | yes |
| a consistent mass | | | | no: it needs a solve in every step |
| q above 1 | | | | no: it is no quadrature, and would be tuned to one benchmark |

Both extrapolate to 41.9 ms. The aim of 5% is met narrowly against 42.8 ms (4.8%), and not against our own limit (7%). What is left is
the error along the axes, which no `q` changes: P2, across the fibres, is 30.54 ms against 30.80, and 27.91 at 0.05 mm.

## Its price
An element's modes of two axes have eigenvalues up to `q` times the trace of its tensor, and that of three axes has `q^2` times it. With
q = 1/3 neither exceeds the tensor's largest eigenvalue; with q = 1 the trace sets the limit, or [up to 4/3 of it](bugs/numerics-2.md). For a ratio of 4 between the
conductivities the diffusion's rate is then 1.5 times as high, so the main job's step of 0.025 ms would be refused. That is why
the default stays. The Niederer example's step is set by its cells, and there the rule is free.

A fit of the fibres takes the limit at the worst fibres. Where `sigma_t` exceeds `sigma_l`, any direction across the finest axis gave the largest
eigenvalue, but only the coarsest axis gives the largest trace.

## Checks
The kernel agrees with element matrices that are assembled at the corners, and passes the inner-product test under masks. Random hearts,
stepped at up to 0.999 of the new limit, agree with the reference and with dense runs in both conductivities and the fibres.
