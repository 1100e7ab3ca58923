# The commands gave the admin's password to whatever answered

**How it showed.** `status`, `backup` and `drain` went on without TLS if the server declined it, checked no certificate, and sent the password in clear if asked. A review of the last release found it.

**Cause.** They took the driver's defaults.

**Fix.** All commands, `bench` and `torture` too, allow only SCRAM. Off loopback they require TLS and verify it, against `--ca` or the system's roots. Only an explicit `sslmode` changes that.

**Tests.** `TestOnlySCRAMIsAnswered`, `TestTLSIsVerifiedOffLoopback`.

**Cost.** Scripts that name a remote cluster need `--ca`, or `sslmode=disable` if it runs with `--tls off`. The error says which.
