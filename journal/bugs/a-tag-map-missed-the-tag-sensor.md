# A tag map missed the tag `sensor`

**How it showed.** `{sensor}` refused each line, and `{sensor|unknown}` gave every line the default.

**Found by** a model that tested posts and brokers.

**Cause.** That tag was kept apart from those that templates look in.

**Fix.** A template may use it, and it is then no part of the sensor's name.

**Test.** `TestATemplateMayUseTheTagSensor`.

**Cost.** None.
