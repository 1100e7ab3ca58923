# Two queries were refused that have an answer

**Found by** testers, models that wrote none of the code.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `RANGE` frame with an offset near the largest `bigint` got `22003` | An edge beyond all integers was handled only where it takes in every row | It now also leaves out every row | `TestAFrameThatLiesBeyondAllIntegersIsEmpty` |
| `ORDER BY ... LIMIT` over four devices of 20 MB got "one device gives more than 56 MiB" | A replica sorts several devices' rows before it knows their size in the page | A page that is too large is made again from half as many devices | `TestATopOfLargeRowsIsNotRefusedWhileEachDeviceFitsAPage` |

**Cost.** Such a page is worked out several times.
