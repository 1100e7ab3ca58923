# A NaN hid a counter's reset, and a chart's spikes

**How it showed.** 1000, 1010, NaN, 3, 5 had an increase of -995. `lttb` drew a flat line where a NaN followed each spike.

**Found by** a model that tested answers.

**Cause.** Every comparison with a NaN is false, so no fall was seen and no triangle was the largest. Infinities and values near 1e308 made NaNs in `lttb` too.

**Fix.** The four aggregates leave out a value that is not finite, as they do a NULL, in the one place where they collect points. `lttb` scales its areas so that none overflows.

**Test.** `TestSummariesLeaveOutWhatIsNotFinite`.

**Cost.** `time_weight` no longer gives NaN for such a signal, and `state_agg` has no state NaN.
