package mqtt

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"google.golang.org/protobuf/encoding/protowire"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/mqtt/mqtttest"
)

// encoded returns a device's nth message, with so many readings.
func encoded(format string, device, nth, readings int, millis int64) (topic, payload string) {
	var fields strings.Builder
	for sensor := range readings {
		switch value := float64(rand.N(100_000)) / 100; format {
		case "json":
			fmt.Fprintf(&fields, `,"sensor%d":%v`, sensor, value)
		case "line":
			fmt.Fprintf(&fields, `,sensor%d=%v`, sensor, value)
		default:
			double := number(metricAlias, sensor) + string(protowire.AppendFixed64(protowire.AppendTag(nil, metricDouble, protowire.Fixed64Type), math.Float64bits(value)))
			if nth == 0 {
				double += text(metricName, fmt.Sprint("sensor", sensor)) + number(metricType, 10)
			}
			fields.WriteString(text(payloadMetric, double))
		}
	}
	topic = fmt.Sprintf("f/p%d/l%d/d%d", device%3, device%10, device)
	switch format {
	case "json":
		return topic, fmt.Sprintf(`{"ts":%d%s}`, millis, fields.String())
	case "line":
		return topic, fmt.Sprintf("readings %s %d000000", fields.String()[1:], millis)
	}
	return fmt.Sprintf("spBv1.0/p%d/%s/d%d", device%3, map[bool]string{true: "NBIRTH", false: "NDATA"}[nth == 0], device), number(payloadTime, int(millis)) + fields.String() + number(payloadSeq, nth%256)
}

// BenchmarkSubscriber publishes b.N readings with QoS 1 as fast as the broker takes them, and times them until three nodes have them all.
// Of 1,000 devices, a few are far busier than the rest.
func BenchmarkSubscriber(b *testing.B) {
	for _, format := range []string{"json", "line", "sparkplug"} {
		for _, perMessage := range []int{1, 10, 100} {
			b.Run(fmt.Sprint(format, "/", perMessage), func(b *testing.B) { benchmarkSubscriber(b, format, perMessage, 0) })
		}
	}
	for _, format := range []string{"json", "line", "sparkplug"} {
		b.Run("unbounded/"+format+"/1", func(b *testing.B) { benchmarkSubscriber(b, format, 1, unbounded) })
	}
	for _, window := range []int{20, 20_000} {
		b.Run(fmt.Sprint("3.1.1/json/10/window=", window), func(b *testing.B) { benchmarkSubscriber(b, "json", 10, window) })
	}
}

// unbounded, as a window, stands for a broker that takes no time. Mosquitto's one thread is otherwise the limit.
const unbounded = -1

// replay is such a broker. It sends some messages, once it has them, to the first client.
func replay(listener net.Listener, messages <-chan string) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	go func() { _, _ = io.WriteString(conn, <-messages) }()
	for in := bufio.NewReader(conn); ; {
		if head, err := in.Peek(1); err == nil && head[0]>>4 == packets.PUBACK {
			_, _ = in.Discard(4)
			continue
		}
		got, err := packets.ReadPacket(in)
		if err != nil {
			return
		}
		switch request := got.Content.(type) {
		case *packets.Connect:
			_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(conn)
		case *packets.Disconnect:
			return
		case *packets.Publish:
			_, _ = (&packets.Puback{PacketID: request.PacketID, Properties: &packets.Properties{}}).WriteTo(conn)
		case *packets.Subscribe:
			granted := bytes.Repeat([]byte{packets.SubackGrantedQoS1}, len(request.Subscriptions))
			_, _ = (&packets.Suback{PacketID: request.PacketID, Reasons: granted, Properties: &packets.Properties{}}).WriteTo(conn)
		case *packets.Unsubscribe:
			_, _ = (&packets.Unsuback{PacketID: request.PacketID, Reasons: make([]byte, len(request.Topics)), Properties: &packets.Properties{}}).WriteTo(conn)
		case *packets.Pingreq:
			_, _ = (&packets.Pingresp{}).WriteTo(conn)
		}
	}
}

// oldWindow, if it is above 0, is that of a broker that lacks MQTT 5.
func benchmarkSubscriber(b *testing.B, format string, perMessage, oldWindow int) {
	broker, cluster := mqtttest.Start(b, "persistence false", fmt.Sprint("max_inflight_messages ", max(oldWindow, 20))), nodetest.Start(b, 3)
	subscribed := make(chan struct{})
	ready := sync.OnceFunc(func() { close(subscribed) })
	config := Config{Broker: &url.URL{Scheme: "mqtt", Host: broker.Address}, Topics: []string{"f/#", "spBv1.0/#"}, HostID: "h",
		Settings: bridge.Settings{Format: format, Table: "readings", Precision: 1, Cluster: bridge.Cluster{URLs: []string{cluster.HTTPURL(0)}, Token: cluster.Keys.Admin.Token}, Log: slog.New(slog.NewTextHandler(writerFunc(func([]byte) { ready() }), nil))}}
	replayed := make(chan string, 1)
	if oldWindow > 0 {
		config.Broker.Host = broker.Old("")
	} else if oldWindow == unbounded {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		defer listener.Close()
		config.Broker.Host = listener.Addr().String()
		go replay(listener, replayed)
	}
	if format != "sparkplug" {
		config.Topics = config.Topics[:1]
	}
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	ended := make(chan error, 1)
	running.Go(func() {
		_, err := Run(ctx, config)
		ended <- err
	})

	var stream strings.Builder
	messages, devices, sent, start := b.N/perMessage+1, rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 10, 999), map[int]int{}, time.Now().UnixMilli()
	_, _ = (&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: "publisher", CleanStart: true, Properties: &packets.Properties{}}).WriteTo(&stream)
	greeting := stream.Len()
	for n := range messages {
		device := int(devices.Uint64())
		topic, payload := encoded(format, device, sent[device], perMessage, start+int64(sent[device]))
		sent[device]++
		_, _ = (&packets.Publish{Topic: topic, Payload: []byte(payload), QoS: 1, PacketID: uint16(n%65535 + 1), Properties: &packets.Properties{}}).WriteTo(&stream)
	}
	publisher, err := net.Dial("tcp", broker.Address)
	if err != nil {
		b.Fatal(err)
	}
	defer publisher.Close()
	go func() { _, _ = io.Copy(io.Discard, bufio.NewReader(publisher)) }()
	connection := cluster.Connect(1)
	select {
	case <-subscribed:
	case err := <-ended:
		b.Fatal(err)
	}
	b.ResetTimer()
	if oldWindow == unbounded {
		replayed <- stream.String()[greeting:]
	} else {
		go func() { _, _ = io.WriteString(publisher, stream.String()) }()
	}
	for saved := 0; saved != messages*perMessage; time.Sleep(100 * time.Millisecond) {
		if err := connection.QueryRow(ctx, "SELECT count(*) FROM readings").Scan(&saved); err != nil || b.Elapsed() > 5*time.Minute {
			b.Fatal(saved, err)
		}
	}
	b.StopTimer()
	b.ReportMetric(float64(messages*perMessage)/b.Elapsed().Seconds(), "readings/s")
}

// BenchmarkJSON decodes messages of each shape, from 1,000 devices.
func BenchmarkJSON(b *testing.B) {
	repeated := func(count int, part string) string {
		parts := make([]string, count)
		for i := range parts {
			parts[i] = strings.ReplaceAll(part, "#", fmt.Sprint(i))
		}
		return strings.Join(parts, ",")
	}
	for _, shape := range [][2]string{
		{"one", `{"ts":1710324000000,"temp":21.5}`},
		{"flat", `{"ts":1710324000000,` + repeated(20, `"sensor#":2#.5`) + `}`},
		{"untimed", `{"mode":"auto",` + repeated(20, `"sensor#":2#.5`) + `}`},
		{"labelled", `{"ts":1710324000000,"serial":"A17",` + repeated(20, `"sensor#":2#.5`) + `}`},
		{"value", `{"sensor":"temp","value":21.5,"quality":"Good","unit":"C","timestamp":"2024-03-13T10:00:00Z"}`},
		{"array", `{"values":[` + repeated(20, `{"id":"tag#","v":2#.5,"q":true,"t":1710324000000}`) + `]}`},
		{"opc", `{` + repeated(20, `"tag#":{"Value":2#.5,"SourceTimestamp":"2024-03-13T10:00:00Z","StatusCode":0}`) + `}`},
	} {
		b.Run(shape[0], func(b *testing.B) {
			config := &Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}
			topics, _ := parseTopics(config)
			format, messages := plainFormat{bridge.NewJSONFormat(&config.Settings), topics}, make([]message, 1000)
			for i := range messages {
				messages[i] = message{topic: fmt.Sprint("p/l/d", i), payload: []byte(shape[1]), arrived: time.Now().UnixNano()}
			}
			var out bridge.Batch
			for i := 0; b.Loop(); i++ {
				out = bridge.Batch{Lines: out.Lines[:0]}
				if format.decode(&messages[i%len(messages)], &out); len(out.Lines) == 0 || out.Refused != nil {
					b.Fatal(out.Refused)
				}
			}
		})
	}
}
