# Noise in a measurement jammed its gateway

**How it showed.** A line whose measurement had a NUL, or was not UTF-8, got 503 at every try.

**Found by** a model that tested the fixes to MQTT.

**Cause.** It was deferred as the line of a missing table.

**Fix.** It is malformed.

**Test.** `TestAGatewayKeepsWhatAnAdminCanStillLetIn`.

**Cost.** None.
