# Two small refusals of input

**Found by** a tester, a model that wrote none of the code. Each gave an error, and saved nothing.

| How it showed | Cause | Fix | Tests |
| --- | --- | --- | --- |
| A value that does not fit a column's limit, such as `varchar(4)`, failed a whole `COPY` of readings, with no line number | One query applies the limits to 1,024 lines | If it fails on a value, those lines are tried one by one | `TestCopySavesTheReadingsAroundANameThatIsTooLong` |
| `now` or `yesterday` as a parameter, or in `COPY`, got `22007` | They were decoded with no clock | They go by the transaction's `now()`, which such a parameter fixes | `TestAnArgumentCanBeNow`, `TestACopiedTimeCanBeNow` |

**Cost.** Up to 1,024 small queries around a bad line, and one more reading of the clock for such a parameter.
