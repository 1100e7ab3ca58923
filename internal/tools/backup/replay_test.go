package backup

import (
	"fmt"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/changelog"
	"shoal/internal/storage/corrections"
	"shoal/internal/values/keys"
)

// BenchmarkReplay sorts a minute of 500,000 sensors, which each report once a second, into pages.
func BenchmarkReplay(b *testing.B) {
	const devices, sensors, seconds, devicesPerPost = 50_000, 10, 60, 100
	defer func(bytes int) { sortBytes = bytes }(sortBytes)
	sortBytes = 256 << 20
	var packs [][]byte
	var packer changelog.Packer
	names := make([][]byte, sensors)
	for s := range names {
		names[s] = fmt.Append(nil, "sensor", s)
	}
	for second := range seconds {
		for d := range devices {
			device := []byte(keys.Device("p", fmt.Sprint("l", d/1000), fmt.Sprintf("d%05d", d)))
			for s, name := range names {
				packer.Add(device, name, int64(second)*1e6+int64(d), float64((d*s+second*second)%977)/10)
			}
			if (d+1)%devicesPerPost == 0 {
				packs = append(packs, packer.Finish())
			}
		}
	}
	for name, window := range map[string]scan.Window{"all": corrections.EveryTime, "one second": {From: 0, To: 1e6 - 1}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if got := replayPacks(b, packs, window); got != devices*sensors*min(seconds, window.To/1e6+1) {
					b.Fatal(got, "readings")
				}
			}
			b.ReportMetric(devices*sensors*seconds*float64(b.N)/b.Elapsed().Seconds(), "readings/s")
		})
	}
}

func replayPacks(b *testing.B, packs [][]byte, window scan.Window) (readings int64) {
	file, err := createTemporary()
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	table, store := (&sorter{spool: &spool{File: file}}).newTable("readings", window, false, false), new(staging)
	defer store.discard()
	for _, pack := range packs {
		if err := table.add(false, pack); err != nil {
			b.Fatal(err)
		}
	}
	parts, err := table.apply(b.Context(), store, nil)
	if err != nil {
		b.Fatal(err)
	}
	return parts[0].Rows
}
