# Invalid window frames had the code of a syntax error

A tester, a model that wrote none of the code, found that a frame such as `ROWS UNBOUNDED FOLLOWING` got `42601`, where PostgreSQL gives `42P20`. The grammar refuses these, and the parser's
library drops the code. It is now taken from the message, at no cost. `TestAFrameThatEndsBeforeItStartsIsAWindowingError` shows it.
