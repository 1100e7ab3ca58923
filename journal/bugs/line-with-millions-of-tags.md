# A post of 60 KB killed a node

**How it showed.** Its gzipped body was one line with 16 million tags. A review of the last release found it.

**Cause.** Decoding kept over 100 bytes for each tag of 4, where the post had reserved 12. Only fields had a limit.

**Fix.** A line with over 1,000 tags is malformed. A twin: an error quoted a huge name or value whole, so a token of over 1 MiB now reserves 16 times its size.

**Tests.** `TestLineWithMillionsOfTagsIsRefusedInLittleMemory`, `TestHugeTokenIsRefusedBeforeAnErrorQuotesIt`.

**Cost.** None for real lines: so many tags do not fit in a sensor's name.
