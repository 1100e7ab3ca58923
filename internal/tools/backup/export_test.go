package backup

// Every replay of a test sorts its readings in several runs.
func init() { sortBytes = 64 << 10 }
