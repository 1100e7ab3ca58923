package sim

func (t taskClock) Walls() (wall, safe int64) { return t.clock.Walls() }
