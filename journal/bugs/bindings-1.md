# bindings-1: `Job.replace` moved a grid that an earlier result had placed

**Found** by a model working as a tester.

**How it showed.** An S2 job had its origin from `initial_from`. `replace` gave it the same states from memory, the origin became 0, and times were 30.9 ms off. Dropping `continue_from`, or keeping all fields with `keep_own`, did the same.

**Cause.** `replace` kept only images, and the engine heard of a fit's grid only through the fields that it took.

**Fix.** A job that does not state its whole grid notes the grids of the results that it starts from. `replace` keeps such a grid in `inputs.replaced` as a blank image, which takes no memory. The engine hears a continued fit also when no field is taken. Keeping the folder's name instead was rejected: a loop that deletes its old results would be refused.

**Test.** `test_replaced_initial_from_still_places_the_grid` and `test_an_earlier_fit_places_the_grid_whatever_is_taken`.

**Cost.** Making such a job reads the result's `result.json`. A job with no origin that keeps all its own fields now has the fit's origin.

**Left.** Python still has its own list of the keys that hold images.
