# An error quoted bytes that are not UTF-8

**How it showed.** A `COPY` of a Windows-1252 file had `21°C` as a value. asyncpg raised `UnicodeDecodeError`, so its program learned neither the line nor what was saved.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Errors and notices quoted their input byte for byte.

**Fix.** Such bytes are sent as U+FFFD.

**Test.** `TestAnErrorIsUTF8WhateverItQuotes`.

**Cost.** None.
