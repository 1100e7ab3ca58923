# A password that had been changed could open a lasting session

**How it showed.** A model paused the hubs of 20 nodes in turns, while users were changed and dropped. One login of a dropped user was accepted, and its session then ended. With a changed password, the session would have lasted, as a test that cuts a node off then showed.

**Cause.** If the clock does not answer in 200 ms, a login goes by the node's own catalog, so that operators can get in during an outage. Afterwards only the user's id was checked.

**Fix.** Such a session is bound to its verifier until it has seen that in a current catalog, and starts no query on a guess until then. The console's sessions are too. Refusing these logins was set aside, as it would shut operators out of a cluster that is down.

**Tests.** `TestLoginByAStaleCopyEndsIfThePasswordHadChanged`.

**Cost.** An honest session that logged in so is ended if its password changes before its first statement. A node that is cut off still shows its own state to the old password.
