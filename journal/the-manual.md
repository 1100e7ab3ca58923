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
