# A query of a silent bucket was refused late

**Found by** a model that checked the record of clients' requests.

**How it showed.** With default settings, 3 of 60 refusals took just over 6 s, where about 5 s is promised. With the hidden `--seal-soon`, 9 of 216 took 8.0 to 8.5 s. Release 0.4.0 also took about 8 s.

**Cause,** by reading. Each node waits 4 s in `archive.ReadFrames`, and a refusal stands only once every replica has been asked.

**Open.** No fix was tried. Only the checker's run `cold` shows it.
