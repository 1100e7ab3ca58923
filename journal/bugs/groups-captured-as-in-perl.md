# Groups of a regular expression captured as in Perl

**How it showed.** `regexp_match('abc', '(a|ab)(c|bc)')` gave `{a,bc}`, and PostgreSQL gives `{ab,c}`. So differed 64 of 2,500 random greedy patterns, and 97 of 2,500 others.
Some matches that should be the shortest were not, and under `(?m)` a dot matched a line break.

**Found by** a review of the last release, and the last two while fixing it.

**Cause.** Go's library takes the first way to match. PostgreSQL gives each part, from the left, the longest or shortest text that lets the rest match.

**Fix.** Go still finds where a match starts, and how far it can reach. `builtin.divider` then applies PostgreSQL's rules with an automaton whose pieces run
forward and backward. It yields as other functions do. Options at a pattern's start are read as its flags. No pattern is refused any more for how it mixes greedy and other quantifiers.

**Tests.** `testdata/postgres/captures.txt`, and `TestRandomPatternsCaptureAsInPostgres` (with `-postgres`), which agreed on 200,000 patterns, each on six strings (`-queries 200000`, seeds 2 to 5).

**What failed on the way.** Refusing ambiguous forms would also have refused `(\d+\.)+`, so at first only some were refused, and the rest stayed wrong.
The documented rules missed 3 of 100,000 patterns: PostgreSQL forgets the preference of some `{1,1}` at the end of a branch.

**Cost.** Locating a match that has groups or is not greedy is slower: four groups in 24 bytes took 6.7 µs against 2.1 µs, on a crowded machine. `~` is unchanged.
Go's own `(?i:...)`, `(?P<name>...)`, `\Q` and options within a pattern, which PostgreSQL refuses, are now refused where a match is located.
