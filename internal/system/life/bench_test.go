package life

import "testing"

// Each step of the replicas, and each call of the clock, asks for the life. Each sync of the log writes a note.
func BenchmarkCurrent(b *testing.B) {
	lives := open(new(Memory), ThisMachine(), 0)
	for b.Loop() {
		lives.Current()
	}
}

func BenchmarkNote(b *testing.B) {
	note, data := new(Note), make([]byte, 18)
	for b.Loop() {
		_ = note.Write(data) // It fits.
	}
}
