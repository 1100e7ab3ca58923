# A merge kept a returned zone's node unready

**Found by** a model that checked the record of clients' requests.

**How it showed.** In one of two runs of the checker's `zones`, a node stayed unready for over a minute after its zone had returned.

**Cause.** A merge's `HoldAfterOrder` also holds up `moveForZones`. In a later run, the move for the zone came 60.3 s after that for the merge.

**Fix.** No hold applies to a move for zones, since no order may crowd a zone, and a merge under way gives way to one. `TestARangeThatIsHeldForAMergeStillGetsAReturnedZonesVoter` guards it.
