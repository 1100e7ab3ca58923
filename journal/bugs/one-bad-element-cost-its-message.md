# One bad element cost the rest of its message

**How it showed.** Of 500 samples, a repeated time lost all, and a `null` lost the 400 after it. An integer of 21 digits lost its neighbours. So did an empty or long key, an outer time that could not be read, and one damaged metric.

**Found by** a model that tested the connectors.

**Cause.** The walk stopped or took lines back at the first fault, and one field could make a shared line malformed.

**Fix.** Each field, element and metric is judged by itself. A repeated time is the cluster's conflict, and the node takes an integer of any length, as `inexact` if need be.

**Test.** `TestEverySoundReadingOfASpoiledMessageIsSavedOrRejectedOnce`, which is a property test of all three formats, and `TestAnIntegerOfAnyLengthKeepsItsDigits`.

**Cost.** None.
