# A query of a silent bucket was refused late

**Found by** a model that checked the record of clients' requests, and again as N1002.

**How it showed.** With default settings, 3 of 60 refusals took just over 6 s, where about 5 s is promised. With the hidden `--seal-soon`, 9 of 216 took 8.0 to 8.5 s. Release 0.4.0 also took about 8 s.

**Cause.** Each node waits 4 s in `archive.ReadFrames`, and a refusal stood only once the next replica had waited too.

**Fix.** Once a replica has waited 3 s and then failed, the others have 0.75 s. That also covers a segment whose holders are silent. The case went from 8.1 s to 4.8.

**Options not built.** Nodes could warn each other of a slow bucket, which needs a message, and a guess at who will be asked next. Half the patience would refuse slow buckets that work today.

**Test.** `TestAReadWaitsOnlyOnceForHistoryThatIsSilent`.

**Cost.** If only one node cannot reach the bucket, the query that finds this out is refused when another replica needs over 0.75 s for it. Its repeat passes, since that node then fails at once. A bucket that drops all requests for 3.5 s can also cost a query its answer: one that 0.6.0 answered after 5.6 s is refused after 4.8.
