# Keys beside a status vanished

**How it showed.** `{"status": {"Symbol": "RUN", "rpm": 900}}` saved no `rpm`, and refused nothing. Keys beside a `Body`, or beside a status's `value`, were lost in 0.4.0 too.

**Found by** a model that tested the fixes to MQTT.

**Cause.** Any `Symbol` was taken for OPC UA's, and unwrapping an object dropped its other keys.

**Fix.** A status with no value needs a symbol that is a known quality. Keys that OPC UA does not write are saved as readings.

**Test.** `TestKeysBesideAStatusOrABodyAreSaved`.

**Cost.** None.
