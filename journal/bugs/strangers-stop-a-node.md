# Anyone who could reach a port could stop or kill a node

**How it showed.** HTTP requests with no credentials, whose bodies never came, used up a node's descriptors, so that it took its disk for failed. With 9,000 headers each, under 7,000 of them killed it. Silent connections to the SQL port shut out all logins. A review of the last release found it.

**Cause.** Only writes had a deadline, a refusal waited for the body, the HTTP and peer ports had no cap, and that of the SQL port ignored the limit on open files and counted strangers with clients.

**Fix.** Each port has a lobby with a bounded number of places for connections that have not logged in. When it is full, a stranger gives way to the newcomer, from the address that has the most. Clients that have logged in are counted apart, and descriptors are kept back for storage. Every request has deadlines and a bounded number of headers, and a refusal closes its connection.

**Tests.** `TestStrangersNeitherPileUpNorShutOthersOut`, `TestRefusalDoesNotWaitForTheBody`, `TestThousandsOfHeadersAreNotKept`, `TestBurstOfRealClientsOnlyQueues`, `TestFloodGivesWayQuicklyAndEvictsOnlyItself`, `TestDescriptorsAreKeptBack`.

**What was set aside.** A cap alone would let strangers shut gateways out.

**Cost.** A low limit on open files allows fewer sessions: 392 at 1,024. During a flood from many addresses, a client that needs over 50 ms to log in may have to connect again.
