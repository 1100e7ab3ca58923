# An import said that refused readings were among the rejected ones

**How it showed.** On a node with no memory for new sensors, the import counted 200,000 rejected readings and said that `rejected_readings` had them. It had none.

**Found by** a review of the last release.

**Cause.** The client took the counts from the error's text, and ignored that its code was `53200` and not `23000`.

**Fix.** Only `23000` counts as rejected. Anything else stops the import, or the restore, and `53200` says that memory is the cause and that readings
were kept nowhere. The closing message names the tables that really got rejected readings.

**Test.** `TestOnlyReadingsThatAreKeptCountAsRejected`, against a stand-in for a node.

**Cost.** The readings that such a statement did save are not in the closing count. The error has their number.
