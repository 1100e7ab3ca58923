package torture

import "syscall"

var StartArena = startArena

func (a *arena) Close() { a.close() }

// InterruptNode ends a node from outside, and counts the violations that this makes.
func (a *arena) InterruptNode(index int) (violations int) {
	_ = a.nodes[index].Process().Signal(syscall.SIGINT)
	a.nodes[index].watching.Wait()
	return a.endLap()
}
