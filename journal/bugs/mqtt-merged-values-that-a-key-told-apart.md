# Values that a key told apart became one sensor

**Found by** public reports.

**How it showed.** OPC UA's nodes, SenML's names, PubSub's writers and a message's `id` were saved as sensors beside one sensor `Value`.

**Cause.** Only four keys named a value.

**Fix.** The import's words name it, OPC UA and SenML are read by their specifications, and a label that changes sets its readings aside. See [the entry](../one-vocabulary.md).

**Test.** `TestValuesThatAKeyTellsApartAreNotOneSensor`, `TestOPCUAsJSONIsReadAsItsSpecificationSays`, `TestSenMLIsReadAsItsSpecificationSays`.
