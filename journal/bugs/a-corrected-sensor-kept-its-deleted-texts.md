# A sensor that kept being corrected kept its deleted texts

**Found by** the model that wrote the erasing of texts.

**How it showed.** A Redact did nothing if its sensor had been corrected since the search.

**Cause.** A sensor's codes start again once it is freed whole, and the stamp of its last correction was the only sign that this had not happened.

**Fix.** A Withdraw stamps the dictionary of its highest code. The leader reads that stamp and then searches, and the Redact counts only if the stamp is still there. Freeing a sensor takes the stamp with it.
A Redact so no longer trusts that its Withdraw was applied. Comparing the texts would not do, since a sensor that comes back can give the same text the same code. Nor would a dictionary's time of last use, which corrections alone never raise.

**Test.** `TestADeletedTextLeavesASensorThatIsCorrectedDuringEverySearch`, which was expected to fail. `TestReplicasOfOneLogStayEqualWhateverTheirSchedules` drops, delays and repeats both commands.

**Cost.** Both commands and a dictionary's row have a new field, from cluster version 6. A Withdraw may write one more dictionary again.
