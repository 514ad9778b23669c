# sieves-4: `adhex.ecg` refused a table that lists its own leads

**Found** by a model that tested the fix of [wards-3](wards-3.md), which caused it. `# leads: I, II, ...` above the same headings exited with 2.

**Cause.** That remark has a cell for each column, so it became a row of names. Its first was "leads: I", and "leads" is no word of a lead's name.

**Fix.** Such a row loses its key, by the list of keys that attributes already have. Its names are still weighed.

**Tests.** `test_no_row_of_a_table_of_leads_is_passed_over`, and the case `patients/list_of_leads_refuses_an_ecg`.

**Cost.** None. A row such as `CH1, CH2, ...` above the names is still refused until the job describes the table.
