# A retry of rejected readings deleted them before it kept them again

**How it showed.** Found by a tester, a model that wrote none of the code. A transaction inserted the rejected readings and deleted their rows. All were still late. Its node was killed during the commit, and 46,416 of 50,000 were in neither table.

**Cause.** A reading that is rejected again finds its row there, and the commit then deleted that row. Only a last step, from memory, wrote it again.

**Fix.** That step is gone. If the commit would delete a row that one of its rejections needs, it lets its rows go and commits them without those.
A table of rejected readings that is truncated beside such readings keeps its id.

**Tests.** `TestARetryOfRejectedReadingsNeverDeletesThoseThatStayRejected`.

**Cost.** Such a commit holds its rows twice, and a conflict in between gives `40003`. A row that stays keeps its first reason and time.
