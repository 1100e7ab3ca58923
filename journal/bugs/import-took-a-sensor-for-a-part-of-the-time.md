# An import took a sensor for a part of the time

**How it showed.** A sensor headed `SS`, `SC`, `Mn`, `mm` or `HR` vanished, and its values became the seconds, minutes or hours of the other readings, with exit code 0.

**Found by** a model that tested clients, imports and the console.

**Cause.** Those headings counted as parts of the time wherever they stood.

**Fix.** `SS`, `SC`, `Mn`, `HR` and the short headings count only in a run of parts. Elsewhere the file is refused.

**Test.** `TestASensorIsNotTakenForAPartOfTheTime`.

**Cost.** `Date,Hr,Flow` needs `--time-columns`. A sensor `mm` directly after `Hour` is still read as minutes, since nothing tells it from those.
