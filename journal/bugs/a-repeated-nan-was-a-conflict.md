# A repeated NaN was a conflict

**Found by** two models, which tested the core and the clients.

**How it showed.** A NaN that came in binary and again as text got `23000`.

**Cause.** Values were compared by their bits.

**Fix.** Any two NaNs are the same.

**Tests.** `TestAnyNaNRepeatsAnother`.

**Cost.** None.
