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
