# A revoked admin kept admin rights through a cursor

**How it showed.** A cursor `WITH HOLD` over `shoal.create_token` gave a working admin token when it was fetched after a `REVOKE`. So did a suspended portal. A review of the last release found it.

**Cause.** The role was checked when the query was declared, and it ran at the fetch.

**Fix.** A function of `shoal` checks the role in a current catalog at each call. A fetch and a resumed portal check the role that their query needs. Two twins got the same: a `COPY` and a post that their clients kept open.

**Tests.** `TestRevocationHoldsForWhatWasBegunBefore`, `TestPortalEndsWithItsRole`, `TestCopyThatIsKeptOpenEndsWithItsRole`, `TestPostThatIsKeptOpenEndsWithItsToken`.

**Cost.** A read of the clock for each fetch and each such call, and one a second for a `COPY`. If the clock does not answer in 200 ms, a fetch goes by the node's own catalog, so that an outage ends no read that could go on.
