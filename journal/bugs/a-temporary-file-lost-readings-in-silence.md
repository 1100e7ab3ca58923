# A `COPY` was acknowledged although its temporary file had lost readings

**Found by** a model that tested failing disks.

**How it showed.** On XFS over a thin volume that was full for a moment, `COPY 550000` stored 300,166 readings.

**Cause.** The file is never synced, so nobody heard of the failed write. It read back as zeros, which decode as repeats of the last reading.

**Fix.** Every temporary file of a node, that of a queued post too, keeps a CRC-32C of each 4 KiB in memory, and checks it at each read.

**What lost.** A sync would report the failed write, but would write out every long statement, and miss a flipped bit.

**Tests.** `TestBytesThatTheDiskLosesFailTheStatement`, `TestAPostThatItsDiskSpoilsIsLeftWithItsSender`.

**Cost.** A thousandth of the file's size in memory.
