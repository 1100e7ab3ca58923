# A recovery named less history than it gave up

**Found by** a model that tested the operator's tools.

**How it showed.** `shoal recover` gave up a segment of three devices with 9,990 readings each, and named `[/p/l/d0, /p/l/d2)`. A backfill of just what it named brought back 9,857 readings of two devices, and none of `d2`. Release 0.4.0 has the same text.

**Cause.** The key just after a device is written as that device, and every span was closed with a round bracket. The times were cut to whole seconds.

**Fix.** A span that holds what its end is written as closes with `]`, in every message. The times keep their fractions. The docs say that a segment's `end_key` is its last device, and the changelog how to read the events that 0.4.0 wrote. Writing such a key differently was rejected, since programs read `shoal.segments.end_key` as a device.

**Tests.** `TestASpanShowsWhetherItHoldsWhatItsEndNames` and `TestALossIsDescribedUpToItsLastDeviceAndReading`.

**Cost.** None.
