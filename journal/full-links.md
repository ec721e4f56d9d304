# The loss of a zone on full links

The rig in `experiments/collapse` repeats on one machine the collapse that nine machines showed.
