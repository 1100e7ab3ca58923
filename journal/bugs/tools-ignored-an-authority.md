# The commands could ignore `--ca`, and a run waited in silence for HTTPS

**How it showed.** A model ran each command against a cluster with TLS. With `sslmode=prefer`, `shoal status` accepted a node that `--ca` did not vouch for. With the authority in the URL's `sslrootcert`, or with `sslmode=require`, `shoal torture` printed nothing more for a minute, when it was stopped.

**Cause.** Any `sslmode` turned the checks off. HTTPS knew only of `--ca`, and a certificate that it refused was taken for an outage.

**Fix.** Beside an authority, `prefer` and `allow` count as no mode. HTTPS also trusts the URL's `sslrootcert`, and `bench` and `torture` check each node's certificate before they begin.

**Tests.** `TestTLSIsVerifiedOffLoopback`, `TestUntrustedHTTPPortIsReportedAtOnce`.

**Cost.** One request to each node before a run.
