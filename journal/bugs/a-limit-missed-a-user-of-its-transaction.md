# A limit to plants missed a user who was made in the same transaction

**Found by** a model that tested access.

**How it showed.** One script made a user and a token of one name, and limited that name. Only the token was limited, and the user deleted another plant's rows.

**Cause.** The call edited either the transaction's catalog or the stored one, and was content with any account that it found there. It also put the limit of an unchanged user into any transaction that had a definition, so a rollback lifted it.

**Fix.** A user whom the transaction has made or changed is limited by its commit. Every other account of the name is limited at once. `shoal.import_accounts` refuses a user whom the transaction has changed, since a `DROP USER` before it would have won.

**What lost.** Refusing the call would be simpler, but a user could then never be made and limited at one moment.

**Tests.** `TestALimitToPlantsReachesEveryAccountOfItsName`.

**Cost.** None that was measured.
