# Torture blamed the store for a token that its own earlier request had dropped

**Found by** a run of `shoal torture` on a very crowded machine (`old-volume`, seed 723363953).

**How it showed.** `SELECT shoal.drop_token(name) FROM shoal.tokens WHERE name = ...` gave `42704`.

**Cause.** The test. The meta range's log on two nodes shows the token created once, as version 53 of the catalog. Three commands with different ids then each try to drop it as version 57.
The first, from a request that had ended with an unknown outcome during the outage, took effect once the majority was back. By then the failing statement had found the token in its snapshot.
Its own command was stale, and on the newer catalog the token was rightly gone. Nothing was lost, and no command was applied twice.

**Fix.** The story accepts `42704` from its tidying up, but only after a drop of that token whose outcome is unknown.

**Test.** `torture` `TestATokenMayVanishUnderADropOnlyAfterAnotherWasInDoubt`.

**Cost.** None.
