# What the manual and the changelog keep

## The problem

The documents of 0.5.0 had 66,000 words, and the changelog 19,900. The aim was a manual of under 55,000 without the formats, with the new features in it.

## Choices

| Text | Went | Why |
| --- | --- | --- |
| Thresholds and corner cases of the internals | To the last section of each design's entry here | The manual keeps the design, and whatever an operator can see or set |
| What older releases do | To the page on upgrading | Other pages then describe one program |
| Rows of the changelog that need no step, and that no program or operator would notice | Out | The [notes on bugs](bugs/README.md) have those of 0.3.0 and 0.5.0. A row that changes a result, a code or an output stays, even with no step |
| "What 0.4.0 may have lost" | Nowhere. The page on upgrading links to it | Each row is a step that may be needed, and its 3,200 words do not fit in the manual |

## Trying it

The README's example, the package, the archive, the guide, and the pages on changes, constraints, undo and upgrading were followed in a fresh clone. The program did all that they say.
Two steps could mislead. `restore --at` reads a time in UTC, so east of Greenwich the page's example would have restored a moment after the mistake. And the query that finds clients of other databases shows nothing until they have logged in to 0.6.0.

## The contradictions of 0.6.0

A model that read the documents of 0.6.0 listed 17 places where they contradict each other.

| Places | What was done |
| --- | --- |
| Deleted values, demotion's two voters, reboots by `/ready` | The fixes of 0.7.0 had settled them |
| Kafka's "never doubled", "no data" with no †, the audit log's `DELETE`s, backlogs, a grant on a refreshed view with no device, locks of definitions, the backups of 0.5.0 and 0.6.0 | The limit now stands beside the rule, or is linked from it |
| `58000` for other causes than a majority, `53200` beside `40003`, known sensors at full memory | Read in the code (`router/serve/room.go`). Known sensors are refused only while their range is also far behind with sealing |
| An overloaded node, readers that "never wait", timers, the README's figures | The stronger sentence was false, and was cut to what holds |

## The examples run

Every block of SQL in the manual goes through psql, each page on a new cluster (`TestTheManualsSQLRuns`). That checks that it runs. The results of the cookbook, the roll-ups and undo have tests of their own.
The README's example, the guide, the imports and the backups run as shell. The other shell blocks need several machines, a broker or Kubernetes, so only their commands and flags are checked. Links and the names of tests are checked too.

The first run found one fault: the page on retention reset the retention of `power`, and then asked to free that table.
