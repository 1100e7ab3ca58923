# A forbidden plant doubled the lines that had no timestamp

**Found by** a model that tested the fixes of posts.

**How it showed.** A post with one line of a forbidden plant got 403, which tells a gateway to keep it. Its other lines had been saved, so those with no timestamp were stored again at each try.

**Cause.** Lines that lack a table or memory are kept as rejected in such a post, which then gets 400. A forbidden line may be kept nowhere, and that case had no rule.

**Fix.** Such a post saves nothing. Its first piece already knows of all its lines. A post of over 64 MiB [was fixed later](a-long-post-doubled-untimed-lines.md).

**Tests.** `TestAPostWithNoTimestampsIsNotDoubledByAForbiddenPlant`.

**Cost.** The permitted lines wait for the admin too, and get the time at which they are saved.
