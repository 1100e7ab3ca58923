// Package clienttest runs real clients against a real cluster. It has only tests.
//
// The programs in testdata check their own results, and exit with 0 if all is well.
// A test is skipped if its client is not installed, unless CI is set.
// .ci/install-clients installs them all.
package clienttest
