# A value beside a failure was good

**How it showed.** `{"value": 0, "success": false}` and `{"value": 0, "error": true}` saved a good 0.

**Cause.** The vocabulary lacked those words. And under the ones that it had, such as `valid`, anything but a JSON truth was passed over.

**Fix.** Beside a value they are statuses, in a file too. `"success": 0`, `"error": "no reply"` or a truth that contradicts another status sets the value aside as a `doubtful status`.
A fraction under `error` stays a measurement, and in an object with no `value` such a key is the machine's own state.

**Test.** `TestAValueBesideAFailureIsNotGood`.
