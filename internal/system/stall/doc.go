// Package stall marks the places where readers and the applier meet without a lock.
//
// A build with the tag "stalls" stands still at some of them, as a thread does that loses its core. A checked load
// then finds in seconds what a busy machine shows once in days. In any other build the marks cost nothing.
package stall
