# The baseline

The tag `baseline` is commit `ceffed6`, the first at which `shoal bench` ran `veltra` from start to finish
with right answers.
