# The commands could ignore `--ca`, and a run waited in silence for HTTPS

**How it showed.** A model ran each command against a cluster with TLS. With `sslmode=prefer`, `shoal status` accepted a node that `--ca` did not vouch for. With the authority in the URL's `sslrootcert`, or with `sslmode=require`, `shoal torture` printed nothing more for a minute, when it was stopped.

**Cause.** Any `sslmode` turned the checks off. HTTPS knew only of `--ca`, and a certificate that it refused was taken for an outage.

**Fix.** Beside an authority, `prefer` and `allow` count as no mode. HTTPS also trusts the URL's `sslrootcert`, and `bench` and `torture` check each node's certificate before they begin.

**Tests.** `TestTLSIsVerifiedOffLoopback`, `TestUntrustedHTTPPortIsReportedAtOnce`.

**Cost.** One request to each node before a run.

**Later.** A tester, a model that wrote none of the code, found two more ways to check no certificate: `PGSSLROOTCERT` beside `sslmode=prefer`, and an empty `sslmode=`. The authority is now taken from the parsed configuration, wherever it came from, and an empty mode is no choice. On loopback only an authority in the address counts, so that one meant for another server does not shut out a local cluster. `TestOnlyAChoiceTurnsVerificationOff` shows both.
