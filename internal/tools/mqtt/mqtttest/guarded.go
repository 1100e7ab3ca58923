package mqtttest

import (
	"net"
	"slices"

	"github.com/eclipse/paho.mqtt.golang/packets"
)

// Guarded returns the address of a front that speaks only MQTT 3.1.1, and grants only some filters. It refuses any other, or hangs up.
func (b *Broker) Guarded(hangsUp bool, allowed ...string) string {
	const level, failure = 4, 0x80
	isForbidden := func(filter string) bool { return !slices.Contains(allowed, filter) }
	return b.front(func(client net.Conn) {
		defer client.Close()
		broker, err := net.Dial("tcp", b.Address)
		if err != nil {
			return
		}
		defer broker.Close()
		go eachPacket(broker, func(packet packets.ControlPacket) bool { return packet.Write(client) == nil })
		eachPacket(client, func(packet packets.ControlPacket) bool {
			if hello, is := packet.(*packets.ConnectPacket); is && hello.ProtocolVersion != level {
				return false
			}
			if asked, is := packet.(*packets.SubscribePacket); is && slices.ContainsFunc(asked.Topics, isForbidden) {
				reply := packets.SubackPacket{MessageID: asked.MessageID, ReturnCodes: slices.Repeat([]byte{failure}, len(asked.Topics))}
				reply.MessageType = packets.Suback
				return !hangsUp && reply.Write(client) == nil
			}
			return packet.Write(broker) == nil
		})
	})
}

func eachPacket(from net.Conn, take func(packets.ControlPacket) (goesOn bool)) {
	for {
		if packet, err := packets.ReadPacket(from); err != nil || !take(packet) {
			return
		}
	}
}
