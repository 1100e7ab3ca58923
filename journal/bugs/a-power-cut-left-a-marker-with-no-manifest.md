# A power cut could leave a marker with no manifest

**Found by** a test that cuts the power at every step of erasing. It was not seen on a real disk.

**How it showed.** The store would not open, and counted as damaged: `could not open manifest file`.

**Cause.** Pebble makes a new manifest and the marker that points to it, and then syncs their folder once. A file system may keep the second name without the first. Erasing has made new manifests frequent.

**Fix.** The folder is synced before such a marker is made.

**Test.** `TestAPowerCutAtAnyMomentOfErasingLosesNothingAndKeepsNothing`.

**Cost.** One more sync for each manifest. That was not measured.
