# Awkward jobs: wide adjoints, receivers, thin slabs and dear cells

Earlier tuning used thick slabs and hearts with cheap cells. `bench/awkward_jobs.py` times the kinds of job that were known to be slow for their size.
