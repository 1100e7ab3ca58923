# An import took a title for a table

**Found by** a model that tested the fixes for clients.

**How it showed.** A title such as `2024-07-01 | Plant North | 3`, or a list of channels above a start time, refused a file that release 0.4.0 loaded.

**Cause.** Any row with a time and a number counted as a reading, and any that had two of the headings as a header.

**Fix.** A row with a word where the data has none is a title, unless it stands under a time or a time's heading. A header of readings must name the time.

**Tests.** `TestATitleWithATimeIsNoTable`.

**Cost.** One lone reading of another shape, with such a word and no header, passes for a title again.
