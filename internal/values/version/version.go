// Package version names the release that this source builds.
package version

// Release has a section in CHANGELOG.md.
const Release = "0.4.0"
