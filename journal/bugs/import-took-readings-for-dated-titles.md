# An import took readings for dated titles

**How it showed.** Under `2024-04-13 09:00,Pump 1`, a file of one device was refused if `2024-04-13 10:19,flow,NaN` stood beside a repeated header. In a file of text readings, two devices' sections were still merged.

**Found by** a tester, a model that wrote none of the code. The refusals came with the fix for dated titles.

**Cause.** Widths were compared to learn that no reading had the title's form, but not to match rows to it. So every row without a number was a title, and in a file of text no row ever ended a gap.
Under `date,time`, the forms were also learnt from the column of times of day, and applied to that of dates.

**Fix.** One comparison serves both ends: a row without a number is no title if it has a width that the readings have and the title lacks. Forms are learnt once the column of times is settled.

**Tests.** `TestTheWidthOfTextReadingsTellsThemFromDatedTitles`, `TestDatedTitlesAreJudgedByTheColumnOfDates`.
Of 794 generated files, none that was refused before either fix is now saved. Of the 700 of one device, 9 were newly refused, and now 1 is. Of the 94 of two, 24 were merged, and now 14 are.

**Considered, and not built.** Demanding the title's own width would miss a later title with one more cell.

**Still open.** `2024-04-13 10:30,ERR` beside a header reads just like a title of two cells (`TestHarmlessRowsThatCouldBeTitlesAreSaved`). The 14 have titles with the form of their readings (`TestATitleThatReadsLikeAReadingIsNotTakenForOne`).

**Cost.** None measured.

A later tester merged two more kinds, which that test now has, and for which no further rule was tried. `2024-04-13 09:00,South,East` has the width of the readings, and accepting `flow,NaN` beside a header lets it through.
`South,09:00` has digits under the times, and is reported as malformed, as it was before.
