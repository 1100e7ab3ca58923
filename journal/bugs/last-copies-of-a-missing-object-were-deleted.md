# The last copies of a missing object were deleted (H805)

**How it showed.** A bucket lost objects soon after their upload. `shoal.segments` called them missing while three nodes had sound copies, and the nodes then deleted those.

**Found by** a model that tested 0.6.0.

**Cause.** An object was confirmed once, up to an hour before its copies went.

**Fix.** The meta range's leader looks for the object again after each census, and uploads it if it has gone. Each voter also reads its last frame just before it deletes its copy.

**Test.** `TestAnObjectThatIsLostBeforeItsCopiesGoIsUploadedAgain`.

**Options.** Checking within the census was rejected. It must not wait for a bucket, and each file that it had no time for would start its half hour again.

**Cost.** One small read for each census while a file is in both places, and one for each copy.
