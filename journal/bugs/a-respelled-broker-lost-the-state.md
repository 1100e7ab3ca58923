# A respelled broker lost the subscriber's state

**How it showed.** A Sparkplug host was killed, and started with `localhost` for `127.0.0.1`. The status of a sensor whose node had gone stayed 192.

**Found by** a model that tested the second fixes to MQTT.

**Cause.** The state's folder was named for the address as it was typed.

**Fix.** The folder records its address. A new spelling with the same port, which resolves to one of the same IP addresses, becomes a link to it.

**Not chosen.** One folder for all brokers, which would mix two subscribers with the same flags. Joining two names under TLS, where hosted brokers share an address.

**Test.** `TestABrokerKeepsItsStateUnderAnySpelling`.

**Cost.** Name look-ups at the first start with a new address. A broker that is reached by another port or interface still counts as another.
