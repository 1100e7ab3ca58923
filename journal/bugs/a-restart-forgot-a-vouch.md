# A restart forgot a vouch

**Found by** the model that wrote `shoal vouch`, which listed it as a known issue.

**How it showed.** Two of three machines reboot, and the third is gone. The operator vouches for one, whose process restarts before the other has been vouched for. The error then asks for the first again.

**Cause.** The word was a flag of the process, though it is given for a life, and a life outlasts its process.

**Fix.** The vouched life lies in shared memory, behind the life itself. Whatever ends the life ends the word. Release 0.6.0 maps the same page, and leaves those bytes alone.
The clock's keeper already saves its own clearing at once.

**Test.** `TestAVouchOutlastsItsProcessAndNotItsMachine`. The simulation's nodes use the real `life` package, and so have it too. Three real nodes asked for the word again before the fix, and served after it, in one run each.

**Cost.** A replica that is still suspect after the restart skips its 2^24 terms once more, as it did for a second vouch.
