# grain-2: an acoustic gradient kept a plain adjoint that was 590 times past the bound

**Found** by a model that tested the numbers.

**How it showed.** Rows of nine sources and nine receivers with alternating weights gave a gradient 5.9e-10 from `--reference`.

**Cause.** [An estimate](../plain-adjoint.md) sized each cell's rounding by that cell's own adjoint. It could not see errors that travel in from elsewhere.

**Fix.** A gradient job always takes the wide adjoint. The estimate, its special cases and its kernel are gone. A fit, which returns no gradient, stays plain.

**Test.** `test_so_does_that_of_two_rows_that_do_not_radiate_towards_each_other`.

**Cost.** An ordinary acoustic gradient takes two to three times as long. One that used to be computed twice is quicker: 3.0 processor seconds for 4.2 to 4.4.

**Wrong guesses.** None tried. A second, differently rounded plain pass would cost about what the wide one does, and would still be an estimate.
