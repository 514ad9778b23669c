# digits-7: split run with a prompt source differs

**Found** by a model working as a tester. It is open.

**How it showed.** A split run differs from one long run if a smooth source starts at the cut.

**Test.** `digits/split_run_with_a_prompt_source_differs`, which is expected to fail.
