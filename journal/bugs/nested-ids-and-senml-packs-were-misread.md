# Nested ids and some SenML packs were misread

**How it showed.** `{"device": {"id": "m1"}, "temp": 20}` and the same for `m2` became one sensor, as did Cumulocity's `source` and The Things Network's `end_device_ids`.
So did Node-RED's `topic`, and OPC UA's writers or nodes that only a writer group or `ExtensionFields` told apart.
A pack that began with `{"bu": "A"}` was saved as a sensor `v`, and one with a `bver` of `"11"` was used. All but the first of ChirpStack's messages were set aside for their `deduplicationId`, and a torque for its `part_serial`.

**Cause.** Only six fixed keys, such as `tags`, spoke of the readings beside them. Only a pack's first record was looked at. The words for an occasion lacked those two.

**Fix.** An object under any key that may name a device gives labels, and so do those three keys. A pack is known by its records up to the first value.

**Checked.** The rules for `_`, `bver` and base fields against the working group's last draft, and the bound of 2^28 against RFC 8428 as three implementations quote it. The RFC's own text was not at hand.
Shoal departs from it in two ways, neither of which makes up a value: a field that SenML does not define is read as in any JSON, and not ignored, and a record with only `bv` or `bs` is no reading.

**Tests.** `TestValuesThatAKeyTellsApartAreNotOneSensor`, `TestSenMLIsReadAsItsSpecificationSays`.
