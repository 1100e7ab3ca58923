package keys

import "testing"

func TestLowestDeviceIsTheFirstAtOrAboveAKey(t *testing.T) {
	device := Device("p", "l", "d")
	for from, want := range map[Key]Key{
		Min: Global, Global: Global, Global.Next(): Device("", "", ""), FirstDevice: Device("", "", ""), Max: Max,
		Prefix("p").Start: Device("p", "", ""), Prefix("p", "l").End: Device("p", "l\x01", ""),
		device: device, device.Next(): Device("p", "l", "d\x01"), Prefix("p", "l", "d").End: Device("p", "l", "d\x01"),
	} {
		if got := from.LowestDevice(); got != want {
			t.Errorf("from %q it is %q, and not %q", string(from), string(got), string(want))
		}
	}
}
