package cpu

import (
	"testing"
	"time"
)

func TestAnAlarmRingsEachTimeThatItIsSet(t *testing.T) {
	rang := make(chan struct{}, 1)
	alarm := NewAlarm(func() {
		select {
		case rang <- struct{}{}:
		default:
		}
	})
	for i := range time.Duration(50) {
		alarm.Set(time.Hour)
		delay, began := (i-1)*10*time.Microsecond, time.Now()
		alarm.Set(delay)
		for <-rang; time.Since(began) < delay; {
			<-rang
		}
	}
	alarm.Close()
	alarm.Set(0)
}
