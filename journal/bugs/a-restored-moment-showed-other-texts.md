# A restored moment showed other texts (B810)

**How it showed.** After a sensor's texts had been erased and it had sent new ones, a restored moment gave `XX000` for those, and later showed other texts in their place.

**Found by** a model that tested 0.6.0.

**Cause.** Erasing leaves an empty dictionary. The replay started its own at the same first code, and the cluster stores each under that code.

**Fix.** The replay's dictionary takes the empty one's place. The replay, and so `verify`, also fails if two dictionaries share a code. Places that 0.6.0 wrote restore rightly.

**Test.** `TestNewTextsTakeThePlaceOfTheEmptyDictionaryThatErasingLeaves`. `TestRandomMomentsRestoreAsTheyWereAndGoOnAsTheirOriginal` gives the copy and the original the same further texts.

**Options.** Reading every text in the restore's last check was left out. On a large table that could outlast its snapshot and fail a sound restore, and it would come only after the load.
