# Statuses that nothing explained were taken for good

**Found by** a model that tested 0.6.0 (K812, P804).

**How it showed.** An OPC DA sensor that was broken from its first post had its zeros saved, beside a 192 of the same device. A panel's log with 1 for valid and 0 for lost was imported with exit 0.

**Cause.** `IsBad` answers "no" for all that it does not know, and only a sensor's own 192 spoke against a 0.

**Fix.** A status is understood, declared or in doubt.

- A post's 0 is in doubt if another sensor of its device has OPC DA's codes, or if it comes only with the value 0 and the device has shown nothing else. Value and status are rejected together, so the doubt is no evidence for the next post. The device's stored statuses are read by `TaskDeviceCodes`, from cluster version 8, and at most 32 sensors of them.
- An import is refused in the same two cases. It is also refused if a column's statuses differ and one is not understood, until `--good-statuses` or `--bad-statuses` says.

| Option for a bare 0 | Verdict |
| --- | --- |
| Always in doubt until the table says | The only rule with no guess in it. But every OPC UA sender that works today would lose its live data at the upgrade |
| Learn from the whole table | One OPC DA gateway would stop all OPC UA devices of a plant. It also needs state in the catalog |
| Call it bad beside a sibling's 192 | A device with both systems would have its readings set aside under a 204, for ever |
| **In doubt, by the device** | Chosen |

**Not changed.** A device whose sensors are all broken from their first post, and which sends a frozen value other than 0, looks just like one of OPC UA. A post's unknown word is still kept beside a saved value, since a table has no list of its own statuses.

**Tests.** `TestAZeroIsInDoubtUnlessItsDeviceShowsItToBeGood`, `TestStatusesThatDifferAreUnderstoodOrDeclaredOrRefused`, `TestZeroNeedsAFlagIfItsDeviceHasHadTheGoodCodeOfDAInAnEarlierImport`.
Four older tests pinned a 0 as good beside a 192 of the same device, and one pinned the grades `A` and `E` as good. They now use two devices, or the flag.
