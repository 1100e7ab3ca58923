# A later namesake had no limit

**Found by** a model that tested clients, and repeated by one that tested its fixes.

**How it showed.** A token that was made under a limited user's name saw every plant, and so did a user under a limited token's.

**Cause.** The manual limits a name, but the limit was copied only to the accounts of that moment.

**Fix.** A new account takes its namesake's limit, and is refused if it would be an admin.

**Tests.** `TestANewAccountTakesTheLimitOfItsNamesake`.

**Cost.** None. Accounts that exist or are imported keep their own limits.
