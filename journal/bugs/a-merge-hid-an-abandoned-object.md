# A merge of ranges hid the abandoned part of an object

**Found by** the model that made deleted readings leave shared segments.

**How it showed.** One piece of a split wrote its part of an object again, and the pieces merged before the next census. The object kept the deleted readings.

**Cause.** A census looked only at the objects that a range's bound cut.

**Fix.** It looks at every object once, at those first.

**Test.** `TestAnObjectThatAPieceHasLeftIsWrittenAgainAfterThePiecesMerge`, which was expected to fail.

**Cost.** A node that begins to take censuses reads the end of each object, one at a time, for up to five minutes after each census. A large bucket can take it several rounds. It keeps two keys for each object in memory.
