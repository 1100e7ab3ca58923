// Package acceptance tests the program from outside: it starts `shoal local`, reads
// cluster.json, and uses only SQL, HTTP and signals. It has nothing but tests.
package acceptance
