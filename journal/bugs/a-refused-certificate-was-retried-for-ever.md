# A broker's refusal of a certificate could be retried for ever

**Found by** a whole run of the tests, in which `TestASettingThatCannotWorkEndsTheCommand` hung under the race detector on an idle machine.

**Cause.** With TLS 1.3 the broker sends its alert after the handshake, and resets the connection. A slow client's greeting then failed with "connection reset", and the alert was never read. `shoal mqtt` tried again, and could lose that race each time.

**Fix.** If a write fails before anything has been read, the socket reads once, and returns the alert.

**Test.** That one, under the race detector. Before, 7 runs passed in 45 s, with 74 further tries. Now 25 pass, with none. It does not force the race.
