# An open quote beside another fault dropped the lines after it

**How it showed.** A post of 1,000 good lines also had `disk,host=gw1 path="C:\"`. One reading was saved, and the reply neither counted nor named the other 999.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Lines that an open string had swallowed got their own turn only after a syntax error. After an error of Shoal's own, such as an unknown table, the library skipped the rest of the entry and discarded that error.

**Fix.** Such an entry is read to its end, and a syntax error there counts. Posts and imports share the decoder.

**Test.** `TestAnOpenQuoteBesideAnotherFaultCostsOnlyItsLine`.

**Cost.** None: the same bytes were skipped before.
