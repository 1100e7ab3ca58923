# A forbidden Sparkplug group cost the others their values

**How it showed.** With 4 MiB of a forbidden group deferred, a stop lost all 100 values of an allowed one, though the cluster was healthy.

**Found by** a model that tested the fixes to MQTT.

**Cause.** The host tried the deferred lines until its time was up, and never came to the queue behind them.

**Fix.** A host that is stopping gives up deferred lines that block it, saves the rest, and ends with an error.

**Test.** `TestAHostThatStopsSavesWhatWaitsBehindDeferredLines`.

**Cost.** Those lines no longer get ten more seconds.
