# A slope against the epoch differed from PostgreSQL's

**How it showed.** From the eighth digit.

**Found by** the review of queries.

**Cause.** PostgreSQL's running sums lose digits when x is near 1.7e9. Shoal measures from one of the pairs.

**Fix.** None was needed: Shoal agrees with exact arithmetic to twelve digits.

**Test.** `TestASlopeAgainstTheEpochIsRightToTwelveDigits`.

**Cost.** None.
