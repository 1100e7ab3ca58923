# A large post with a stray never passed

**How it showed.** A post of 4.8 million readings had one mistyped measurement, which had been missing for 30 s. All three tries got 503, "the cluster is answering too slowly". No release had this.

**Found by** a model that tested the third fixes to MQTT.

**Cause.** The strays are a small write with a short deadline, which counted the time that the rest of the post had taken.

**Fix.** That time no longer counts, as it does not for a post's further parts.

**Test.** `TestAPostThatTakesLongStillHasTimeForItsStrays`.

**Cost.** If only the strays' range has no majority, the refusal comes later by that time.
