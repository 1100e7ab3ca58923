# Slow logins evicted each other

**Found by** opening 10,000 TLS sessions from a client that was short of CPU.

**How it showed.** Under 4,000 got in, and the nodes closed over 100,000 connections.

**Cause.** Each eviction from a full lobby shortened the time for a login, down to 50 ms. The client's retries kept the lobby full, and no handshake could finish.

**Fix.** While logins take steps, newcomers wait in the kernel's queue. Strangers that only seem to log in gain that once.

**Test.** `TestSlowLoginsThatMoveKeepTheirPlaces`.
