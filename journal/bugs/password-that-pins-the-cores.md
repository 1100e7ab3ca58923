# A reader's own password could pin every core, or block all definitions

**How it showed.** A reader stored a verifier of two billion rounds, which every HTTP request under that name then ran. One with a salt of 7 MiB filled the catalog. A review of the last release found it.

**Cause.** A verifier was stored and used as it came.

**Fix.** A verifier can have 1,000,000 iterations and 512 bytes, also one that is stored already, and a password 8 KiB. Over HTTP, passwords that have not been accepted before are checked two at a time, and one at a time for each user.

**Test.** `TestCostlyVerifierIsRefused`.

**Cost.** A user whose stored verifier is past the limits needs a new password. A request that waits 2 s for its check gets 503.
