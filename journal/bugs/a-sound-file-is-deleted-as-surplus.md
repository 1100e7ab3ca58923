# A sound file that is put back is deleted as surplus

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** All three voters' copies were damaged in one frame. A sound file was put on a fourth node, which deleted it.

**Cause.** A copy counts as sound until a read or a scrub meets its damage, and a restart forgets that.

**Fix.** Open, and not tried. Reading the voters' copies before each such deletion would read all history again in every move and drain. Putting the file on a voter works.

**Tests.** `TestAFileThatIsPutBackOutlastsTheVotersUnnoticedDamage`, which is expected to fail.
