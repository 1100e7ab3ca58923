# The simulation's judge of seals believed a leftover

**Found by** a model that tried a change of the clock's timing, in seed 23 of `TestSeals`.

**How it showed.** "A census deletes a segment which a range names", though all three live replicas had refused the command that named it.

**Cause.** The judge took what any replica applied for what its range had done. A replica that lacks a write's postponement can apply a command at too early a stamp. It becomes a leftover in the same step, and nobody reads it again.

**Fix.** What a replica names, retires, adopts or bars is noted after its step, and only if it has not become a leftover. A census's deletion is judged after those notes. That is also stricter, as a leftover's retiring no longer excuses a deletion.

**Tests.** `TestOnlyAReplicaThatStaysCountsAsNamingOrRetiringASegment` has seven stories, of which four must fail. The trial build's seed 23 fails with the old judge, and passes with the new. 800 seeds of `TestSeals` and 400 of `TestAdoptions` pass.

**Wrong guess.** Looking after the step whether the file had been deleted blamed a range that named and retired it just before. That is now taken during the step.
