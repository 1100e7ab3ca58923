# `shoal.free_expired` succeeded, and freed nothing

**Found by** `shoal torture`'s scenario `random`, in a full run of CI. 0.6.0 has the same code.

**How it showed.** One keeper's wall clock was 11.5 hours slow while another keeper restarted. The function succeeded, and a longer retention then brought back the readings that it was to give up.

**Cause.** Freeing goes by the time that a majority of the keepers have reached, and with two of three answering that is the slower one's. So it freed what was older than 15.5 hours, where 4 were hidden. Only its result said so.

**Fix.** It gets `58000` while that time is over a minute behind the time that hides readings. A minute is what the clock already lets keepers differ by. Freeing in the background still goes on by the slower time.

**Not chosen.** Freeing by the median would let one fast clock destroy readings.

**Cost.** In that state, a full disk cannot be relieved by this function until the clock is right or another keeper answers.

**Test.** `TestFreeingIsRefusedWhileASlowClockWouldLeaveHiddenReadings`. The scenario runs in real time, so its seed does not repeat the moment.
