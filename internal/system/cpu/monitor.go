package cpu

// After any ordinary system call, the runtime's monitor thread wakes every 70 µs until the process is idle. That was a
// third of a node's thread switches. A thread inherits its timer slack, which only a privileged one can change from
// outside, and the monitor is the first that the runtime starts. So it is given a millisecond as it is made.

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create
#include <pthread.h>
#include <stdatomic.h>
#include <sys/prctl.h>

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
	static atomic_flag made = ATOMIC_FLAG_INIT;
	if (atomic_flag_test_and_set(&made)) {
		return __real_pthread_create(thread, attributes, run, argument);
	}
	prctl(PR_SET_TIMERSLACK, 1000000L);
	int failure = __real_pthread_create(thread, attributes, run, argument);
	prctl(PR_SET_TIMERSLACK, 0L);
	return failure;
}
*/
import "C"
