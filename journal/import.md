# Importing at five million readings a second

## The problem

The first importer parsed a CSV file on one goroutine. Its CPU time was about equal to its wall time (11.3 s of user time
in 11.4 s), so the cluster was not what it waited for. Line protocol was decoded in parallel, but one goroutine then
looked up every reading's sensor.

## What we do

The file is cut into blocks of 1 MiB. Up to sixteen are decoded at once, and each deals its readings to the connections by
a hash of the device. Each connection then files its own share by sensor, taking the blocks in file order. So no step
that is done for every reading is serial, and of two readings with one time the first still wins.

Three runs each, old and new in turn, on six fresh local nodes of a busy 32-core machine (load average 75 to 125, with
the run given scheduling priority). Each file has 20 million readings of 100,000 sensors, in time order.

| File | Before | After (e8650c5) | Readings a second, median |
| --- | --- | --- | --- |
| Long CSV, 1.1 GB | 10.7 to 12.0 s | 2.9 to 3.3 s | 6.1 million |
| Wide CSV, 0.3 GB | 6.6 to 7.3 s | 2.6 to 2.7 s | 7.6 million |
| Line protocol, 1.7 GB | 5.3 to 6.1 s | 3.3 to 4.0 s | 5.8 million |

The importer uses 10 to 24 s of CPU for that, and the nodes about 17 s, so the rate needs about ten cores. Its memory rose
from 0.5 to 1 GB. The same change sorts each connection's sensors and starts each connection at another place in the key
space. We did not measure those two on their own. A gzipped file is still unpacked on one goroutine.

## Where to cut CSV

A quoted cell can hold a line break, so a block cannot simply end at the last one. Counting quotes is the usual answer,
but one stray quote, as in `5" pipe`, turns the count around for the rest of the block. We skip the lines that have an even
number of quotes, and let `encoding/csv` itself read on from the first that does not. Ordinary files never get that far.

Trying this with a quote that is never closed showed an older fault: the rows after it were lost, and counted as one
malformed row. With a block in memory, the reader can now go back to the line after the quote.

## Checks

The pump rig, machine temperature and maintenance data sets (SKAB, NAB and Azure's) were imported, and loaded into
PostgreSQL 15 with `COPY`. Every reading, hourly aggregates and three joins were equal: 47,544 result rows. NAB's twelve
conflicts were in `rejected_readings`. Killing one node of five during an import of six million readings lost and doubled none.
