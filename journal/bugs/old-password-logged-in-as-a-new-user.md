# A dropped user's password logged in as the new user of that name

**How it showed.** A client began SCRAM, the user was dropped and made again as an admin, and the client finished with the old password. It got an admin's session. A review of the last release found it.

**Cause.** The verifier was fetched before the exchange, and the session then looked the user up by name alone.

**Fix.** After the proof, the user's id and verifier must be the same in a current catalog. Sessions, the console's too, are made from the catalog that vouched for them.

**Test.** `TestLoginIsCheckedAgainAtItsEnd`.

**Cost.** A second read of the clock for each login.
