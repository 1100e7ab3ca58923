package mqtt

import "testing"

func TestKeysBesideAStatusOrABodyAreSaved(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	client := r.mustStart()
	client.Send("p/l/a", `{"ts": 1710324000, "status": {"Code": 5, "Symbol": "RUN", "rpm": 900}}`)
	client.Send("p/l/b", `{"ts": 1710324000, "sensor": "s", "value": 1, "status": {"value": 192, "battery": 80}}`)
	client.Send("p/l/c", `{"ts": 1710324000, "sensor": "s", "value": {"Type": 11, "Body": 36, "Ambient": 21}}`)
	r.await("SELECT concat_ws(' ', device, sensor, value) FROM readings ORDER BY 1", "a status.Code 5", "a status.rpm 900", "b s 1", "b s.status.battery 80", "c s 36", "c s.Ambient 21")
}
