# A test that was switched off raised its error in a join, or as a pattern

**How it showed.** `$1 <> '' AND x.line = $1::int::text` failed with `''` on a join's key. So did a malformed `LIKE` on a view that is used twice.

**Found by** an earlier tester, and it was a known issue.

**Cause.** A condition on no column went only to a join's first relation, and not with the copies across an equality. A held view is narrowed by a bare copy of the `LIKE`.

**Fix.** Each side of a join whose conditions can fail gets those switches first. The copy of a pattern loses its final escapes and gains a `%`, so it cannot fail and keeps its prefix.

**Test.** `TestATestThatIsSwitchedOffRaisesNoErrorOfAPatternOrInAJoin`.

**Cost.** A held view can keep more rows under a pattern that does not end in `%`.
