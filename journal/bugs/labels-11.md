# labels-11: `to-grid` took fibres and labels from across a gap

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** Beside a finer part of the mesh, cells of a coarse element had that part's values.

**Cause.** A cell took the nearest of all nodes.

**Fix.** In a volume it takes the nearest corner of its own element.

**Test.** `test_a_nodes_value_does_not_cross_a_gap` in `tests/python/test_mesh_reading.py`.

**Cost and what is left.** A surface has no elements that hold the cells, so it still gives the nearest node.
