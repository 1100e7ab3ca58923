package cpu

// After any ordinary system call, the runtime's monitor thread wakes every 70 µs until the process is idle. That was a
// third of a node's thread switches. A thread inherits its timer slack, which only a privileged one can change from
// outside, and the monitor is the first that the runtime starts. So it is given a millisecond as it is made.
// The threads that it starts in turn get the usual.

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create
#include <pthread.h>
#include <sys/prctl.h>

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
	static long usual;
	long own = prctl(PR_GET_TIMERSLACK), given = usual ? usual : 1000000;
	if (!usual) {
		usual = own > 0 ? own : 1;
	}
	prctl(PR_SET_TIMERSLACK, given);
	int failure = __real_pthread_create(thread, attributes, run, argument);
	prctl(PR_SET_TIMERSLACK, own);
	return failure;
}
*/
import "C"
