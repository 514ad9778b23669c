# again-2: two earlier bugs' cases gave no verdict

**Found** by a model that ran the earlier bugs' long cases.

**How it showed.** `fits/preview_has_crossed_fibres` and `saves/coarse_trust_is_never_saved` stopped at assertions about their own setup.

**Cause.** The cases were outdated. Since 0.4.0 a fit takes its trial steps within `fit.tolerance`, and ends with one more run within `time.tolerance`, as the manual says.

- That run renews the last row of the history. In five previews, its loss differed from the ended fit's by 1e-13 to 7e-11, and all earlier rows were equal.
- It also has a number. So the trust follows evaluation n + 1, where the history's last row counts n.

**Fix.** The first case demands equal rows but for the last, which must agree to 1e-9. To stay as strict, it now also demands that the preview's fields equal the ended fit's bit for bit. The second expects n + 1. Its faults and its verdict are as before.

**Also.** `test_trial_steps_freeze_in_a_long_run_unless_it_is_paced_again` had lost its comparison with a fit at 1e-12, with no reason given. The comparison is back, and holds.
