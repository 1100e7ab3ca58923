# Some changes of users and tokens had no entry in the audit log

**Found by** a model that tested access.

**How it showed.** A new admin token had no entry if its statement also named `shoal.outline`. Twelve changes of one's own password had ten. From reading, so had no call in the arguments of `EXECUTE`, or in a later row of a long `INSERT`.

**Cause.** The plan remembered only the last function of `shoal` in the text. One's own password was sampled, as logins are, so that no reader could flood the log.

**Fix.** Each function makes its entry when it is called, once for each action of a statement. Every change of a password has one, now that a flood costs only its author.

**Tests.** `TestEveryCallThatChangesTheClusterIsAudited`.

**Cost.** None that was measured.
