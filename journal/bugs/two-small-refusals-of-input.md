# Two small refusals of input

**Found by** a tester, a model that wrote none of the code. Both are open, and no fix was tried. Each gives an error, and saves nothing.

| How it shows | Cause | Test, expected to fail |
| --- | --- | --- |
| A value that does not fit a column's limit, such as `varchar(4)`, fails a whole `COPY` of readings, with no line number | One query applies the limits to 1,024 lines | `TestCopySavesTheReadingsAroundANameThatIsTooLong` |
| `now` or `yesterday` as a parameter, or in `COPY`, gets `22007` | They are decoded with no clock | `TestAnArgumentCanBeNow` |
