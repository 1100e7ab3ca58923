package fleet

import (
	"math/rand/v2"
	"slices"
)

// Gateway posts the readings of some devices of one plant.
type Gateway struct {
	Plant int
	// Devices is in the order in which the gateway names them.
	Devices []int32
}

// layOutGateways gives each gateway neighbouring devices of one line, or in a scattered plant any.
func (f *Fleet) layOutGateways() {
	writes, random := f.Workload.Writes, rand.New(rand.NewPCG(f.seed, streamGateways))
	f.gateways = make([]int32, f.Devices())
	add := func(plant int, devices []int32) {
		for served := range slices.Chunk(devices, writes.DevicesPerGateway) {
			for _, device := range served {
				f.gateways[device] = int32(len(f.Gateways))
			}
			f.Gateways = append(f.Gateways, Gateway{plant, served})
		}
	}
	for plant := range f.PlantNames {
		lines := f.PlantLines(plant)
		if int(float64(plant+1)*writes.ScatteredShare) > int(float64(plant)*writes.ScatteredShare) {
			devices := Span{lines[0].First, lines[len(lines)-1].End}.list()
			random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
			add(plant, devices)
			continue
		}
		for i := range lines {
			add(plant, lines[i].list())
		}
	}
}

func (s Span) list() []int32 {
	devices := make([]int32, s.Len())
	for i := range devices {
		devices[i] = int32(s.First + i)
	}
	return devices
}

// GatewayOf returns the number of the gateway that serves a device.
func (f *Fleet) GatewayOf(device int) int { return int(f.gateways[device]) }

// ReadingsPerSecond is a gateway's rate while none of its devices is hot.
func (f *Fleet) ReadingsPerSecond(gateway *Gateway) float64 {
	rate := 0.0
	for _, device := range gateway.Devices {
		for _, step := range f.LineOf(int(device)).steps {
			rate += float64(Second) / float64(step)
		}
	}
	return rate / float64(f.Workload.HotSpot.WriteFactor)
}
