# A gateway was told to drop lines that could still be saved

**How it showed.** Of 5,000 lines of a forbidden plant, 1,000 were kept as refused, and the reply was a 403 with JSON. New sensors at full memory, and lines for a missing table, got 400. By its source at 1.42, Telegraf's first output drops a batch at any 4xx with JSON, and even at a 5xx whose JSON says "partial write". Its second keeps one at 401, 403 and 5xx. Telegraf itself was not run.

**Found by** a model that tested posts and brokers, and one that read the project's records.

**Cause.** A line was either saved or malformed. Nothing stood for one that an admin can still let in.

**Fix.** Such a line is deferred, if nothing else is wrong with it. The reply is 403 or 503, in plain text from `/write`. A partly saved post that has lines with no timestamp keeps its 400, since each retry would store those again.

**Not chosen.** Keeping the lines in `shoal.refused_lines`. That is a bounded log, and no part of a backup.

**Test.** `TestAGatewayKeepsWhatAnAdminCanStillLetIn`, and `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender`, which used to demand the 400.

**Cost.** This reverses an earlier choice. Telegraf sends nothing else while it keeps a batch, so its known sensors wait behind one new one, and are lost if its buffer overflows before an admin acts. The reply has no way to tell it to keep only part of a batch.
