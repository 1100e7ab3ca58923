# Damaged voters waited for each other, and refused with the wrong code

**Found by** writing a test for the second fault below, which a tester, a model that wrote none of the code, had led to. Both were shown on whole nodes within one process.

| Fault | Cause | Fix |
| --- | --- | --- |
| Two voters that had lost archived readings crashed, and their range had no majority afterwards | Such a voter counts only once it has asked the others, and asks only once it has applied its log. The log's last entries needed its vote | After 10 s with nothing to apply, it counts until those entries are applied |
| While the third voter was down, reads of the archive got `53000` for as long as it stayed so | Only a hole that was settled had an error of its own, and a restart unsettles it | A replica that has asked every live voter refuses with `58000`, and says to start the others |

**Tests.** `TestReadingsThatOnlyASilentVoterMayHaveAreRefusedAsUnavailable`, which failed on each fault in turn, and `TestADamagedVoterCountsWhileItsLogWaitsForItsVote`.

**Not a fault.** An upgrade with one node down gives `53000` for its first 10 s with or without a comparison of keys. That is the wait of a bare majority.

**Cost.** Such a range waits 10 s after the crash.
