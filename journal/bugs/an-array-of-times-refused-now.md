# An array of times refused now and today

**How it showed.** `'{now}'::timestamptz[]` and `'{today}'::date[]` got `22007`. PostgreSQL reads them.

**Found by** a model that tested answers.

**Cause.** Those words were spelled out for a single time, and not for an array's elements.

**Fix.** Casts, arguments and fields of `COPY` spell out each element.

**Test.** `TestAnArrayOfTimesCanNameThePresent`.

**What failed on the way.** Nothing.

**Cost.** An array that has such a word is parsed twice.
