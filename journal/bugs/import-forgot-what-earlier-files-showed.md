# An import forgot what its earlier files had shown

**How it showed.** Two loggers with different serial numbers were refused in one file, and became one sensor in two. So too a quality of 0 passed as good if the 192s were in another file, and `1.234` was read with a point beside a file of decimal commas. `--row-number` began again in each file.

**Found by** a model that tested imports and exports of files.

**Cause.** Every check lived as long as one file.

**Fix.** The importer keeps one answer to each question that files must agree on: a steady column's text, a column's use, a sensor's kind, the codes of qualities, and a decimal point or date order that a file only assumes. Files that each show their own dialect still load together.

**Test.** `TestRowsGiveTheSameResultOrARefusalHoweverTheyAreDealt`, a seeded property, `TestFilesThatEachShowTheirOwnDialectLoadTogether` and `TestRowsAreNumberedThroughAllFiles`.

**Cost.** A column that differs from file to file, such as a batch, needs `--ignore`, as it does in one file. With the other checks that came with it, the importer's CPU for 10 million readings rose from 7.2, 5.9 and 6.0 s to 8.1, 6.7 and 7.0 s, in alternating runs on 3 shared cores.
