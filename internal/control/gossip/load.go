package gossip

import (
	"shoal/internal/contract/backend"
	"shoal/internal/values/wire"
)

// gist is the part of a load that decides where replicas go, and how many servers there are.
type gist struct {
	exact
	work, weight, routing float32
	busy, fill, stolen    float32
}

// exact is the part of which any change is news.
type exact struct {
	replicas                           int32
	relays, hubs, shares, nthShare, of int16
	hub, slow, memoryFull, diskFull    bool
	reserveSpent, stalled              bool
	awaits                             backend.Awaited
}

// Smaller changes than these, or than a quarter, are not news.
const leastWork, leastWeight = 10, 1

// leastShare is the change in a share of a machine that is news.
const leastShare = 0.1

func gistOf(load *backend.NodeLoad) gist {
	return gist{
		exact{
			int32(load.Replicas), int16(load.HubSizes.Relays), int16(load.HubSizes.Hubs), int16(load.HubSizes.Shares),
			int16(load.Standing.Nth), int16(load.Standing.Of), load.Hub, load.Slow, load.MemoryFull, load.DiskFull,
			load.Room.IsSpent(), load.Stalled != "", load.Awaits,
		},
		float32(load.WorkMillisPerSecond), float32(load.Weight), float32(load.RoutingMillisPerSecond),
		float32(load.MachineBusy), float32(load.Fill), float32(load.MachineStolen),
	}
}

func (g gist) isSpare() bool { return g.exact == exact{slow: g.slow} && g.routing < leastWork }

func (g gist) differs(other gist) bool {
	apart := func(a, b, least float32) bool { return max(a-b, b-a) > max(least, max(a, b)/4) }
	return g.exact != other.exact ||
		max(g.busy-other.busy, other.busy-g.busy, g.fill-other.fill, other.fill-g.fill) > leastShare || apart(g.stolen, other.stolen, 2*leastShare) ||
		apart(g.routing, other.routing, leastWork) || apart(g.work, other.work, leastWork) || apart(g.weight, other.weight, leastWeight)
}

func appendLoad(dst []byte, load backend.NodeLoad) []byte {
	for _, count := range [...]int64{int64(load.Cores), int64(load.MachineCores), int64(load.Replicas), int64(load.Leaders), load.MemoryBytes, load.DiskBytes, load.Sensors, load.Weight} {
		dst = wire.AppendInt(dst, count)
	}
	for _, figure := range [...]float64{load.CPUMillisPerSecond, load.CPUSeconds, load.WorkMillisPerSecond, load.QueriesPerSecond, load.WritesPerSecond, load.QueryP99Millis, load.MachineBusy, load.MachineStolen, load.Fill, load.FarthestPeerMillis} {
		dst = wire.AppendFloat(dst, figure)
	}
	dst = wire.AppendBool(wire.AppendBool(dst, load.MemoryFull), load.DiskFull)
	dst = wire.AppendInt(wire.AppendInt(wire.AppendBool(dst, load.Room.Measured), load.Room.Bytes), load.Room.Sensors)
	dst = wire.AppendBool(wire.AppendBool(wire.AppendFloat(dst, load.RoutingMillisPerSecond), load.Hub), load.Slow)
	for _, count := range [...]int{load.HubSizes.Relays, load.HubSizes.Hubs, load.HubSizes.Shares, load.Standing.Nth, load.Standing.Of} {
		dst = wire.AppendUint(dst, count)
	}
	return dst
}

func readLoad(in *wire.Reader) backend.NodeLoad {
	return backend.NodeLoad{
		Cores: int(in.Int()), MachineCores: int(in.Int()), Replicas: int(in.Int()), Leaders: int(in.Int()),
		MemoryBytes: in.Int(), DiskBytes: in.Int(), Sensors: in.Int(), Weight: in.Int(),
		CPUMillisPerSecond: in.Float(), CPUSeconds: in.Float(), WorkMillisPerSecond: in.Float(),
		QueriesPerSecond: in.Float(), WritesPerSecond: in.Float(), QueryP99Millis: in.Float(),
		MachineBusy: in.Float(), MachineStolen: in.Float(), Fill: in.Float(), FarthestPeerMillis: in.Float(),
		MemoryFull: in.Bool(), DiskFull: in.Bool(), Room: backend.Room{Measured: in.Bool(), Bytes: in.Int(), Sensors: in.Int()},
		RoutingMillisPerSecond: in.Float(), Hub: in.Bool(), Slow: in.Bool(),
		HubSizes: backend.HubSizes{Relays: int(in.Uint()), Hubs: int(in.Uint()), Shares: int(in.Uint())},
		Standing: backend.Share{Nth: int(in.Uint()), Of: int(in.Uint())},
	}
}
