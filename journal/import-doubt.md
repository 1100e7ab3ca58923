# An importer that does not guess

## The problem

Six small files were saved wrongly with exit status 0, and readings could not then be deleted. All six had one cause: the
importer's last rule always succeeded. Any column of numbers became a sensor, any text column was left out, and any 12 digits were
Unix milliseconds.

## What settles a doubt

| Doubt | Tried first | Why that fails | Rule |
| --- | --- | --- | --- |
| Which column names the sensor | A longer list of headings | `name` is the device in a wide file, and no list has `Messstelle` | A column may be left out only if it has one text for each sensor. That needs no vocabulary |
| The same, in a file sorted by machine | Judging by the first MiB | The first machine fills the sample | Each later row is compared with the sample's text |
| A number that names a device | Headings that end in `id` | `Presse` | Also refuse if over a quarter of the rows share their time with different values |
| `250314060000` | The year first, as the input meant | It is also 25 March 2014 | Every order votes. A tie with different days is refused, and the message spells out each day |
| The repeated autumn hour | Deciding row by row | Blocks are decoded side by side, and a long file interleaves sensors | Rows are marked. Each sensor's run is settled when it is sorted: the clock turns back exactly once, or a flag must say |

`13/03/24` used to be read day first, and is now refused, since it is also 24 March 2013. Choosing the order that makes the file span
less time would nearly always be right, and was rejected for the "nearly".

Ten digits that are a Unix time in the past are still taken as one, although `1403250600` is also a date. Refusing would stop
the commonest numeric time for the sake of a rare one.

Notes, comments and statuses vary from row to row and name nothing, so those headings are exempt. It is the one place where a
vocabulary lets a file through.

## The rules in detail, as of 0.6.0

### A file is one table

| The file is refused for | What helps |
| --- | --- |
| A row with no time, too many cells or broken quotes. Empty cells at the end count, unless all rows have them | `--skip-bad-rows` leaves such rows out |
| A header that comes again | Cut the file there. If all sections are of the same sensors, `--single-header` leaves out the repeats and the bad rows |
| Another header, data above the header, or two rows that could each be it | Cut the file. `--header-line N` leaves out all above that line |
| Times with no zone, or with one such as `CST` that several countries use | `--time-zone UTC`, `Europe/Berlin`, or `+02:00` or `UTC+2` for two hours east of UTC |
| A heading or unit such as `Time (UTC+1)`, `Time (ET)` or `EST` that contradicts `--time-zone` at some row's time | `--time-zone` with the file's zone, or `--override-zone` if the file is wrong about it |
| A time that the zone's clocks skip | `--time-zone` with the offset that the file's clock keeps |
| A time in the hour that repeats, unless the sensor's rows are in order there and show where the clock turns back. The order of the files shows nothing | `--repeated-hour first`, `second`, or `both` for one reading in each, oldest first. If each hour has its own file, use a command for each |
| Unix times that are not on the dates of another column, or a heading such as `SS` or `HR` that may be a sensor or a part of the time | `--time-columns` with all the time's columns |
| Two columns that are headed as the time and differ, or a `date` beside a column such as `recorded_at` with times on those days, beside a time on other days, or with a zone beside an `hour` | `--column ts=Heading` or `--time-columns` |
| A `ts` with times of day beside a `date`, or a `timestamp` after one, unless a sensor has two times on one date in the first MiB, or in one `hour`. They could be times of loading | `--column ts=Heading`, with either |
| A folder such as `sensor=flow` or `status=open` whose column the file lacks, if the import needs that column, or such folders may tell devices or sensors apart | Write the files with the column in them, or import each folder with a flag such as `--sensor flow` or `--set status=open`. `--ignore` leaves the column out |
| `01/02/2024` or `24.03.13`, unless another date in the first MiB shows the order | `--date-order dmy`, `mdy` or `ymd` |
| `08:00-09:00`, which may be a span | `--offsets`, if it ends with its offset from UTC |
| A number that is before September 2001 as a Unix time | `--epoch unix`, or `windows` for 100 ns since 1601 |
| `1,234`, unless another number in the first MiB shows the decimal mark | `--decimal point` or `comma` |
| A number of a sensor that starts with words, or has only words in another file | `--mixed-sensors split` saves words as text and numbers as numbers. `text` saves a sensor as text if it has a word in the first MiB of each file |
| Statuses with both 192 and 0, also if the 192 is stored already, or small codes or letters that may be a machine's states | `--quality-codes da` or `ua`, the table's `quality_codes`, or `--sensor-columns` |
| A bad status whose heading fits no sensor, as `Flow Quality` does not fit `Flow (l/s)` | Head it `Flow (l/s) Quality`, or import that sensor with `--sensor-columns` and `--column quality=Heading` |
| A column that may tell devices or sensors apart, as its heading shows, or whole numbers that take turns or each cover the same times. Also many rows with one time | `--column device=Heading`, `--ignore Heading` or `--sensor-columns a,b` |
| Text that is not UTF-8 | `--encoding windows-1252` |
