package gossip

import (
	"shoal/internal/contract/backend"
	"shoal/internal/values/wire"
)

// gist is the part of a load that decides where replicas go, and how many hubs there are.
type gist struct {
	replicas, hubsWanted      int32
	hub, memoryFull, diskFull bool
	work, weight, routing     float32
	busy, fill                float32
}

// Smaller changes than these, or than a quarter, are not news.
const leastWork, leastWeight = 10, 1

// leastShare is the change in a share of a machine that is news.
const leastShare = 0.1

func gistOf(load *backend.NodeLoad) gist {
	return gist{
		int32(load.Replicas), int32(load.HubsWanted), load.Hub, load.MemoryFull, load.DiskFull,
		float32(load.WorkMillisPerSecond), float32(load.Weight), float32(load.RoutingMillisPerSecond),
		float32(load.MachineBusy), float32(load.Fill),
	}
}

func (g gist) differs(other gist) bool {
	apart := func(a, b, least float32) bool { return max(a-b, b-a) > max(least, max(a, b)/4) }
	return g.replicas != other.replicas || g.hubsWanted != other.hubsWanted || g.hub != other.hub ||
		g.memoryFull != other.memoryFull || g.diskFull != other.diskFull ||
		max(g.busy-other.busy, other.busy-g.busy, g.fill-other.fill, other.fill-g.fill) > leastShare ||
		apart(g.routing, other.routing, leastWork) || apart(g.work, other.work, leastWork) || apart(g.weight, other.weight, leastWeight)
}

func appendLoad(dst []byte, load backend.NodeLoad) []byte {
	for _, count := range [...]int64{int64(load.Cores), int64(load.MachineCores), int64(load.Replicas), int64(load.Leaders), load.MemoryBytes, load.DiskBytes, load.Sensors, load.Weight} {
		dst = wire.AppendInt(dst, count)
	}
	for _, figure := range [...]float64{load.CPUMillisPerSecond, load.CPUSeconds, load.WorkMillisPerSecond, load.QueriesPerSecond, load.WritesPerSecond, load.QueryP99Millis, load.MachineBusy, load.Fill, load.FarthestPeerMillis} {
		dst = wire.AppendFloat(dst, figure)
	}
	dst = wire.AppendBool(wire.AppendBool(dst, load.MemoryFull), load.DiskFull)
	dst = wire.AppendInt(wire.AppendInt(wire.AppendBool(dst, load.Room.Measured), load.Room.Bytes), load.Room.Sensors)
	return wire.AppendUint(wire.AppendBool(wire.AppendFloat(dst, load.RoutingMillisPerSecond), load.Hub), load.HubsWanted)
}

func readLoad(in *wire.Reader) backend.NodeLoad {
	return backend.NodeLoad{
		Cores: int(in.Int()), MachineCores: int(in.Int()), Replicas: int(in.Int()), Leaders: int(in.Int()),
		MemoryBytes: in.Int(), DiskBytes: in.Int(), Sensors: in.Int(), Weight: in.Int(),
		CPUMillisPerSecond: in.Float(), CPUSeconds: in.Float(), WorkMillisPerSecond: in.Float(),
		QueriesPerSecond: in.Float(), WritesPerSecond: in.Float(), QueryP99Millis: in.Float(), MachineBusy: in.Float(), Fill: in.Float(), FarthestPeerMillis: in.Float(),
		MemoryFull: in.Bool(), DiskFull: in.Bool(), Room: backend.Room{Measured: in.Bool(), Bytes: in.Int(), Sensors: in.Int()},
		RoutingMillisPerSecond: in.Float(), Hub: in.Bool(), HubsWanted: int(in.Uint()),
	}
}
