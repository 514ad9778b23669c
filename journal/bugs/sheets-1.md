# sheets-1, sheets-2: a row and a column were taken for a name

**Found** by a model, working as a tester.

**How it showed.** Traces in the right order, labelled column first, were transposed (sheets-1). The same two columns switched off the refusal of misplaced names (sheets-2).

**Cause.** The fix of headings-5 joined two lists of numbers, and the result counted as text.

**Fix.** A pair of numbers may confirm the order. In another order it is refused, since either may come first. It does not count as a text.

**Test.** The quick cases `rows_and_columns_*`.

**Cost.** Labels with the column first are refused, where 0.2.0 kept their order.
