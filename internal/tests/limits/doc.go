// Package limits runs each kind of statement and background job on real nodes that have less memory than their
// tables take, and on full disks. It has nothing but tests.
package limits
