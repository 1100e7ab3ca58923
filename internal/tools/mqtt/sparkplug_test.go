package mqtt

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/paho"
	"google.golang.org/protobuf/encoding/protowire"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/mqtt/mqtttest"
)

// everyType is a birth that the package sparkplug-payload of Eclipse Tahu encoded.
const everyType = "CIDKhLrjMRILCgViZFNlcSAIWAMSGgoUTm9kZSBDb250cm9sL1JlYmlydGggC3AAEgwKAmk4IAFQ+////w8SDQoDaTE2IAJQ1P3//w8SDQoDaTMyIANQkN37/w8SEgoDaTY0IARYgJzor+3/////ARIJCgJ1OCAFUMgBEg0KA3UzMiAHWIDQrPMOEgoKAWYgCWVmZqpBEhUKAWQY6NGEuuMxIAppmpmZmZmZuT8SCAoCb24gC3ABEgwKAXMgDHoFYSAiYiISMQoDYmFkIApKHwoHZW5nVW5pdAoHUXVhbGl0eRIFCAxCAUMSBAgDGABpAAAAAICHw8ASHAoEbnVsbCAKOAFKEAoHUXVhbGl0eRIFCAMY9AMSDwoHc2NyYXRjaCADMAFQARIZCgVNb3RvciATkgENEgkKA3JwbSADUAAoARIhCgJNMSATkgEYEg0KA3JwbSADUPz4//8PIgVNb3RvcigAEg0KBGJsb2IgEYIBAnh5GAA="

func number(id protowire.Number, value int) string {
	return string(protowire.AppendVarint(protowire.AppendTag(nil, id, protowire.VarintType), uint64(value)))
}

func text(id protowire.Number, value string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, id, protowire.BytesType), value))
}

func payloadOf(second, seq int, metrics ...string) string {
	return number(payloadTime, (1710324000+second)*1000) + strings.Join(metrics, "") + number(payloadSeq, seq)
}

// valueOf returns a metric as a birth has it.
func valueOf(name string, alias, dataType int, value string) string {
	return text(payloadMetric, text(metricName, name)+number(metricAlias, alias)+number(metricType, dataType)+value)
}

func aliased(alias, value int, more ...string) string {
	return text(payloadMetric, number(metricAlias, alias)+number(metricInt, int(uint32(value)))+strings.Join(more, ""))
}

func bdSeq(n int) string { return valueOf("bdSeq", 99, 8, number(metricLong, n)) }

func integer(name string, alias, value int) string {
	return valueOf(name, alias, 3, number(metricInt, value))
}

func TestSparkplugsTypesAndQualities(t *testing.T) {
	r := newRig(t, "sparkplug", "spBv1.0/#")
	client := r.mustStart()
	birth, _ := base64.StdEncoding.DecodeString(everyType)
	client.Send("spBv1.0/g/NBIRTH/n", string(birth))
	var packed bytes.Buffer
	writer := zlib.NewWriter(&packed)
	fmt.Fprint(writer, payloadOf(2, 1, text(payloadMetric, text(metricName, "i8")+number(metricInt, 250))))
	writer.Close()
	client.Send("spBv1.0/g/NDATA/n", text(payloadUUID, "SPBV1.0_COMPRESSED")+text(payloadBody, packed.String()))
	client.Send("spBv1.0/g/NDATA/n", "{}")
	r.await("SELECT count(*) || ' ' || count(*) FILTER (WHERE value = '192') FROM text_readings WHERE ts = '2024-03-13 10:00:01.000001Z'", "13 11")
	r.await("SELECT * FROM ("+everything+") e(r) WHERE r NOT LIKE '% 1.000001 %' ORDER BY 1", "g/n/n M1/rpm 0 -900", "g/n/n bad 0 bad:-9999", "g/n/n bad.quality 0 '0 (Bad)'", "g/n/n d 1 0.1", "g/n/n f 0 21.3", "g/n/n i16 0 -300", "g/n/n i32 0 -70000", "g/n/n i64 0 -5000000000",
		"g/n/n i8 0 -5", "g/n/n i8 2 -6", "g/n/n null.quality 0 '500'", "g/n/n on 0 1", `g/n/n s 0 'a "b"'`, "g/n/n u32 0 4000000000", "g/n/n u8 0 200")
	r.awaitRefused("no readings | blob", "not a Sparkplug B payload | e30=")
}

func TestThePrimaryHostAsksForBirthsAndCountsGaps(t *testing.T) {
	tier.Long(t)
	inEachVersion(t, "sparkplug", "spBv1.0/#", func(t *testing.T, r *rig) {
		edge := r.broker.Connect(nil, "spBv1.0/STATE/scada", "spBv1.0/g/NCMD/+")
		expect := func(topic, part string) {
			t.Helper()
			if got := <-edge.Received; got.Topic != topic || !strings.Contains(string(got.Payload), part) {
				t.Fatalf("got %s %q, want %s with %q", got.Topic, got.Payload, topic, part)
			}
		}
		r.mustStart()
		expect("spBv1.0/STATE/scada", `"online":true`)
		edge.Send("spBv1.0/g/DDATA/n/d", payloadOf(0, 17, aliased(1, 5)))
		expect("spBv1.0/g/NCMD/n", "Node Control/Rebirth")
		for _, m := range [][2]string{
			{"NBIRTH/n", payloadOf(1, 254, bdSeq(1))}, {"DBIRTH/n/d", payloadOf(1, 255, integer("a", 1, 10), integer("b", 2, 20))}, {"DDATA/n/d", payloadOf(2, 0, aliased(1, -11))},
			// After a rebirth the aliases are others, and the will of the old connection means nothing.
			{"NBIRTH/n", payloadOf(3, 0, bdSeq(2))}, {"DBIRTH/n/d", payloadOf(3, 1, integer("a", 2, 12), integer("b", 1, 21))}, {"NDEATH/n", bdSeq(1)}, {"DDATA/n/d", payloadOf(4, 2, aliased(1, 22))},
			{"DDEATH/n/d", payloadOf(5, 3)}, {"DBIRTH/n/d", payloadOf(6, 4, valueOf("a", 1, 3, number(metricInt, 12)+number(metricTime, 1710324003000)))}, {"NDEATH/n", bdSeq(2)},
			{"NBIRTH/m", payloadOf(0, 0, bdSeq(0), integer("c", 1, 1))}, {"NDATA/m", payloadOf(1, 4, aliased(1, 2))},
		} {
			edge.Send("spBv1.0/g/"+m[0], m[1])
		}
		expect("spBv1.0/g/NCMD/m", "Node Control/Rebirth")
		r.await(everything, "g/m/m c 0 1", "g/m/m c 1 doubtful name:2", "g/m/m c.quality 1e-06 '192'", "g/n/d a 1 10", "g/n/d a 2 -11", "g/n/d a 3 12",
			"g/n/d a.quality 1.000001 '192'", "g/n/d a.quality 5.000001 'STALE'", "g/n/d a.quality 6.000001 '192'", "g/n/d a.quality 6.000002 'STALE'",
			"g/n/d b 1 20", "g/n/d b 3 21", "g/n/d b 4 22", "g/n/d b.quality 1.000001 '192'", "g/n/d b.quality 5.000001 'STALE'")
		r.awaitRefused("no birth has named the alias 1 | alias 1 at 1710324000000 ms: 5", "a gap: 3 messages", "none has followed")

		if _, err := edge.Publish(t.Context(), &paho.Publish{Topic: "spBv1.0/STATE/scada", Payload: []byte(`{"online":false,"timestamp":1}`), QoS: 1, Retain: true}); err != nil {
			t.Fatal(err)
		}
		expect("spBv1.0/STATE/scada", `"timestamp":1}`)
		expect("spBv1.0/STATE/scada", `"online":true`)
		if counts, err := r.stop(); err != nil || counts.Missed != 3 || counts.Refused != 1 {
			t.Errorf("got %+v, %v", counts, err)
		}
		expect("spBv1.0/STATE/scada", `"online":false`)
	})
}

func TestABirthWaitsForTheHistoryThatFollowsIt(t *testing.T) {
	host, out := newSparkplugHost(&Config{Settings: bridge.Settings{Table: "readings"}}, nil), new(bridge.Batch)
	send := func(kind, payload string) {
		host.decode(&message{topic: "spBv1.0/g/" + kind + "/n", payload: []byte(payload), arrived: 1710324100e9}, out)
	}
	send("NBIRTH", payloadOf(60, 0, integer("a", 1, 60)))
	send("NDATA", payloadOf(61, 1, aliased(1, 61)))
	send("NDATA", payloadOf(61, 2, aliased(1, 1, number(metricTime, 1710324001000), number(metricHistorical, 1))))
	line := func(second int) string {
		return fmt.Sprintf("readings,plant=g,line=n,device=n,sensor=a value=%di %d000000000\n", second, 1710324000+second)
	}
	if string(out.Lines) != line(1) {
		t.Errorf("at once: %s", out.Lines)
	}
	for _, held := range host.holding {
		held.lastHistory = held.lastHistory.Add(-2 * historyPause)
	}
	const alive = `readings,plant=g,line=n,device=n,sensor=a.quality value="192" 1710324060000001000` + "\n"
	later := new(bridge.Batch)
	if host.release(func() *bridge.Batch { return later }, false); string(later.Lines) != alive+line(60)+line(61) || host.heldBytes != 0 {
		t.Errorf("later: %s", later.Lines)
	}
}

func TestAFlappingEdgeNodeLosesNothing(t *testing.T) {
	tier.Long(t)
	r := newRig(t, "sparkplug", "spBv1.0/#")
	good := text(metricProperties, text(propertyKey, "Quality")+text(propertyValue, number(propertyInt, 192)))
	both := func(second int, more string) string {
		value := number(metricInt, second) + number(metricTime, (1710324000+second)*1000) + more
		return valueOf("plain", 1, 3, value) + valueOf("judged", 2, 3, value+good)
	}
	const statuses = "SELECT string_agg(value, ' ' ORDER BY ts) FROM text_readings WHERE sensor = 'plain.quality' HAVING count(*) > 0"
	life := func(edge *mqtttest.Client, n int) {
		edge.Send("spBv1.0/g/NBIRTH/n", payloadOf(10*n, 0, bdSeq(n), both(10*n, "")))
		edge.Send("spBv1.0/g/NDATA/n", payloadOf(10*n, 1, both(10*n-8, number(metricHistorical, 1)), both(10*n, number(metricHistorical, 1))))
		edge.Send("spBv1.0/g/NDATA/n", payloadOf(10*n+1, 2, both(10*n+1, "")))
		edge.Send("spBv1.0/g/NDEATH/n", bdSeq(n))
	}
	edge := r.mustStart()
	for n := 1; n <= 3; n++ {
		life(edge, n)
		r.await(fmt.Sprint("SELECT count(*)::text FROM readings WHERE value = ", 10*n), "2")
	}
	r.await(statuses, "192 STALE 192 STALE 192 STALE")
	if _, err := r.stop(); err != nil {
		t.Fatal(err)
	}
	life(r.mustStart(), 4)
	r.await(statuses, "192 STALE 192 STALE 192 STALE 192 STALE")
	r.await("SELECT count(*) || ' ' || (SELECT count(*) FROM rejected_readings) + (SELECT count(*) FROM rejected_text_readings) FROM readings", "24 0")
}

func TestALargeFloatKeepsItsDigits(t *testing.T) {
	m := metric{value: field{id: metricFloat, number: uint64(math.Float32bits(123456792))}}
	if got, _ := m.appendValue(nil, 9); string(got) != "1.23456792e+08" {
		t.Errorf("got %s", got)
	}
}
