# The console's lists and controls misled

**How it showed.** New plants needed a reload, and a hot device opened the wrong table. Dragging did not zoom, and the slowest statements were cut off. A limited user saw an alarm, and a pasted token was refused. Old texts, a negative age, a jump of Earlier, a blank heat map and a flattened line were smaller.

**Found by** a model that tested the console in Chromium.

**Cause.** Lists were fetched once or cut in silence, load names no table, and windows had only fixed lengths. A limit was reported as a problem, and the pattern of tokens took one case.

**Fix.** Lists are fetched again and say what they leave out. A link with no table opens the first that has its readings. A window can have any length. Slow statements are the slowest and the newest. A peak puts the rates on a logarithmic scale.

**Test.** `TestListsFollowTheCluster`, `TestAPastedTokenThatIsLimitedToPlantsSeesNoAlarm` and `TestASensorsPlotInventsAndHidesNothing`.

**Cost.** An open Data page lists its names every few seconds.
