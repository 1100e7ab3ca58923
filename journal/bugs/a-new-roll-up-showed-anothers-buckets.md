# A roll-up that was not yet committed showed the buckets of another

**Found by** a model that tested changes to data and definitions.

**How it showed.** A roll-up that was tried in a transaction counted 1.1 to 1.9 million readings, where its query counted 300,000.

**Cause.** Replicas remember the parts of sealed readings under the view's id, and every transaction numbers its own views alike.

**Fix.** Nothing is remembered under such an id. Plans were never cached under a transaction's own catalog.

**Tests.** `TestAnUncommittedRollupShowsNoBucketsOfAnother`.

**Cost.** Such a roll-up reads its readings at each query until it is committed.
