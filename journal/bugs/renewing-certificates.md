# Renewing certificates failed or misled

**How it showed.** A model renewed the certificates and the authority of three nodes, and read that code. `shoal certify` failed while `ca.crt` held the old authority before the new one. It took `db1:7400` for a host name, left `server.crt` out of the new folder, and signed with an expired authority. A node with a certificate of the wrong authority logged nothing, and blamed the clock's majority.

**Cause.** Only the first authority and the first verified chain were looked at, hosts were not checked, and failed dials were logged only for debugging.

**Fix.** The authority is found by its key, and the chain that lasts longest gives the expiry. Hosts are checked, `server.crt` goes along, and the advice fits the file that expires. A refusal of either end's certificate is a warning, once a minute. The manual has the steps to a new authority.

**Tests.** `TestCertifyFindsItsAuthorityAmongSeveral`, `TestCertifyKeepsTheServerCertificate`, `TestExpiredAuthorityCertifiesNothing`, `TestRenewedAuthorityPutsOffTheExpiry`, `TestHostThatNoClientCouldMatchIsRefused`, `TestRefusedCertificateIsLoggedOnce`.

**Cost.** None.
