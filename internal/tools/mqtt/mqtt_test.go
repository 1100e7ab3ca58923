package mqtt

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"github.com/jackc/pgx/v5"

	"shoal/internal/server/lineproto"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/mqtt/mqtttest"
	"shoal/internal/values/types"
)

// rig is a broker, a cluster, and a subscriber between them.
type rig struct {
	t       *testing.T
	broker  *mqtttest.Broker
	cluster *nodetest.Cluster
	config  Config
	// stop ends the subscriber.
	stop func() (bridge.Counts, error)
}

func newRig(t *testing.T, format string, topics ...string) *rig {
	return newRigThatWaits(t, time.Hour, format, topics...)
}

// newRigThatWaits is given how long its nodes wait for a missing table.
func newRigThatWaits(t *testing.T, tableWait time.Duration, format string, topics ...string) *rig {
	t.Parallel()
	r := &rig{t: t, broker: mqtttest.Start(t), cluster: nodetest.Start(t, 3, func(c *node.Config) { c.TableWait = tableWait })}
	r.config = Config{Broker: &url.URL{Scheme: "mqtt", Host: r.broker.Address}, Topics: topics, HostID: "scada", StateDir: t.TempDir(),
		Settings: bridge.Settings{Format: format, Table: "readings", Precision: time.Nanosecond, Log: slog.New(slog.DiscardHandler),
			Cluster: bridge.Cluster{URLs: []string{r.cluster.HTTPURL(0)}, Token: r.rows("SELECT shoal.create_token('broker', 'ingest')")}}}
	return r
}

// inEachVersion also runs a test with brokers that lack MQTT 5.
func inEachVersion(t *testing.T, format, topic string, test func(*testing.T, *rig)) {
	t.Run("5", func(t *testing.T) { test(t, newRig(t, format, topic)) })
	for name, answer := range map[string]string{"3.1.1, which it says": "\x20\x02\x00\x01", "3.1.1, and it hangs up": ""} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, format, topic)
			r.config.Broker.Host = r.broker.Old(answer)
			test(t, r)
		})
	}
}

type writerFunc func([]byte)

func (w writerFunc) Write(line []byte) (int, error) {
	w(line)
	return len(line), nil
}

// start returns once the subscriber has subscribed, or has failed.
func (r *rig) start() (err error) {
	ctx, cancel := context.WithCancel(r.t.Context())
	subscribed, ended := make(chan struct{}, 100), make(chan struct{})
	config := r.config
	config.Log = slog.New(slog.NewTextHandler(writerFunc(func(line []byte) {
		if _, _ = r.t.Output().Write(line); strings.Contains(string(line), "msg=subscribed") {
			subscribed <- struct{}{}
		}
	}), nil))
	var counts bridge.Counts
	var runErr error
	go func() {
		defer close(ended)
		counts, runErr = Run(ctx, config)
	}()
	r.stop = sync.OnceValues(func() (bridge.Counts, error) {
		cancel()
		<-ended
		return counts, runErr
	})
	r.t.Cleanup(func() { _, _ = r.stop() })
	select {
	case <-subscribed:
		return nil
	case <-ended:
		return runErr
	}
}

func (r *rig) mustStart() *mqtttest.Client {
	r.t.Helper()
	if err := r.start(); err != nil {
		r.t.Fatal(err)
	}
	return r.broker.Connect(nil)
}

func (r *rig) query(ctx context.Context, query string) (string, error) {
	connection, err := pgx.Connect(ctx, r.cluster.SQLURL(0))
	if err != nil {
		return "", err
	}
	defer connection.Close(ctx)
	rows, _ := connection.Query(ctx, query)
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	return strings.Join(texts, "\n"), err
}

func (r *rig) rows(query string) string {
	r.t.Helper()
	rows, err := r.query(r.t.Context(), query)
	if err != nil {
		r.t.Fatal(err)
	}
	return rows
}

// await waits until a query gives some rows.
func (r *rig) await(query string, want ...string) {
	r.t.Helper()
	r.cluster.Eventually(func(ctx context.Context) error {
		got, err := r.query(ctx, query)
		if err == nil && got != strings.Join(want, "\n") {
			err = fmt.Errorf("got\n%s\nwant\n%s", got, strings.Join(want, "\n"))
		}
		return err
	})
}

// everything lists each reading with its second, or "now".
const everything = `SELECT concat_ws(' ', concat_ws('/', plant, line, device), sensor, CASE WHEN ts > '2025-01-01' THEN 'now' ELSE extract(epoch FROM ts - '2024-03-13 10:00Z')::float8::text END, value) FROM (
	SELECT plant, line, device, sensor, ts, value::text FROM readings UNION ALL SELECT plant, line, device, sensor, ts, quote_literal(value) FROM text_readings
	UNION ALL SELECT plant, line, device, sensor, ts, reason || ':' || value FROM rejected_readings
	UNION ALL SELECT plant, line, device, sensor, ts, reason || ':' || value FROM rejected_text_readings WHERE reason <> 'unreadable') t ORDER BY plant, line, device, sensor, ts`

func (r *rig) awaitRefused(parts ...string) {
	r.t.Helper()
	r.await("SELECT count(*)::text FROM shoal.refused_lines", fmt.Sprint(len(parts)))
	for _, part := range parts {
		if kept := r.rows("SELECT reason || ' | ' || line FROM shoal.refused_lines"); !strings.Contains(kept, part) {
			r.t.Errorf("%q is not in\n%s", part, kept)
		}
	}
}

func TestJSONAsGatewaysSendIt(t *testing.T) {
	r := newRig(t, "json", "plants/{plant}/{line}/{device}/{sensor}")
	r.config.Zone = types.FixedZone(types.Hour)
	client := r.mustStart()
	for _, m := range [][2]string{
		{"flat", `{"ts": 1710324000, "temp": 21.5, "on": true, "mode": "a \"b\"\\\nc", "none": null, "flow rate,=": -1e2}`},
		{"flat", `{"Timestamp": "2024-03-13T11:00:01.5+01:00", "temp": 22, "serial": 9007199254740993}`},
		{"flat", `[{"time": 1710324003000, "temp": 24}, {"time": "1710324002000000", "temp": 23}, {"time": "2024-03-13 11:00:04", "temp": 25}]`},
		{"nested", `{"ts": 1710324000000000000, "motor": {"rpm": 900, "bearing": {"value": 61, "quality": "Bad", "ts": 1710324001.25}}, "values": {"oil": 3}}`},
		{"kepware", `{"timestamp": 1710324009000, "values": [{"id": "Ch1.Tag 1", "v": 5, "q": true, "t": 1710324000000}, {"id": "Ch1.Tag2", "v": 6, "q": false, "t": 1710324001000}]}`},
		{"named", `{"device": "ESP32", "line": 230.5, "plant": "p 1", "quality": 20, "ts": 1710324000}`},
		{"named", `{"sensor": "level", "value": 7, "quality": 192, "ts": 1710324000}`},
		{"named", `{"ts": 1710324000, "metrics": [{"name": "a", "value": 1}, {"name": "b", "value": 2}]}`},
		{"bare/tank/level", `42`}, {"bare/tank/level", `43`}, {"bare/state", `"RUN"`}, {"bare/temp", `{"value": 1, "ts": 1710324000}`}, {"bare/temp", ``},
	} {
		client.Send("plants/p 1/l/"+m[0], m[1])
	}
	r.await(everything, `p 1/l/bare state now 'RUN'`, "p 1/l/bare tank/level now 42", "p 1/l/bare tank/level now 43", "p 1/l/bare temp 0 1",
		"p 1/l/flat flow rate,= 0 -100", `p 1/l/flat mode 0 E'a "b"\\`+"\nc'", "p 1/l/flat on 0 1", "p 1/l/flat serial 1.5 inexact:9007199254740993",
		"p 1/l/flat temp 0 21.5", "p 1/l/flat temp 1.5 22", "p 1/l/flat temp 2 23", "p 1/l/flat temp 3 24", "p 1/l/flat temp 4 25",
		"p 1/l/kepware Ch1.Tag 1 0 5", "p 1/l/kepware Ch1.Tag 1.quality 0 'true'", "p 1/l/kepware Ch1.Tag2 1 bad:6", "p 1/l/kepware Ch1.Tag2.quality 1 'false'",
		"p 1/l/named a 0 1", "p 1/l/named b 0 2", "p 1/l/named device 0 'ESP32'", "p 1/l/named level 0 7", "p 1/l/named level.quality 0 '192'", "p 1/l/named line 0 230.5", "p 1/l/named quality 0 20",
		"p 1/l/nested motor.bearing 1.25 bad:61", "p 1/l/nested motor.bearing.quality 1.25 'Bad'", "p 1/l/nested motor.rpm 0 900", "p 1/l/nested oil 0 3")
	if counts, err := r.stop(); err != nil || counts != (bridge.Counts{Messages: 13, Saved: 21, Rejected: 3}) {
		t.Errorf("got %+v, %v", counts, err)
	}
}

func TestStatusesAndChannelsAreNotTakenForGoodReadings(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	client := r.mustStart()
	for _, payload := range []string{
		`{"T": {"Value": 0, "SourceTimestamp": "2024-03-13T10:00:00Z", "ServerTimestamp": "2024-03-13T10:00:09Z", "StatusCode": {"Symbol": "BadNotConnected"}}}`,
		`{"T": {"Value": {"Type": 11, "Body": 1}, "ServerTimestamp": "2024-03-13T10:00:01Z", "Status": 2156527616}}`,
		`{"sensor": "U", "value": 2, "status": "Bad", "ts": 1710324000}`, `{"sensor": "U", "value": 3, "status": "running", "ts": 1710324001}`,
		`{"ts": 1710324000, "V": 4, "sensors": [{"ch": 1, "temp": 20}, {"ch": 2, "temp": 20}], "data": [{"W": 5}]}`,
	} {
		client.Send("p/l/d", payload)
	}
	r.await(everything, "p/l/d T 0 bad:0", "p/l/d T 1 bad:1", "p/l/d T.quality 0 'BadNotConnected'", "p/l/d T.quality 1 '2156527616'",
		"p/l/d U 0 bad:2", "p/l/d U 1 3", "p/l/d U.quality 0 'Bad'", "p/l/d U.status 1 'running'", "p/l/d V 0 4", "p/l/d W 0 5",
		"p/l/d sensors.ch,ch=1,element=1 0 doubtful name:1", "p/l/d sensors.ch,ch=2,element=2 0 doubtful name:2",
		"p/l/d sensors.temp,ch=1,element=1 0 doubtful name:20", "p/l/d sensors.temp,ch=2,element=2 0 doubtful name:20")
	r.awaitRefused(`--key device=KEY or --key ts=KEY | {"ts": 1710324000, "V": 4, "sensors": [{"ch": 1, "temp": 20}, {"ch": 2, "temp": 20}]`)
}

func TestWhatCannotBeReadIsKeptAndCostsOnlyItself(t *testing.T) {
	r := newRig(t, "json", "f/#")
	client := r.broker.Connect(nil)
	if _, err := client.Publish(t.Context(), &paho.Publish{Topic: "f/p/l/old", Payload: []byte(`{"a": 0}`), QoS: 1, Retain: true}); err != nil {
		t.Fatal(err)
	}
	r.mustStart()
	for _, payload := range []string{
		`{"a": 1`, "\xff\x00", `5`, `{"ts": "2024-03-13 10:00:00", "a": 1}`, `{"ts": 12345, "a": 1}`, `{"ts": 1710324000, "time": 1710324001, "a": 1}`, `{"ts": 1710324000, "a\nb": 1}`,
		`{"ts": 1710324000, "wave": [1, 2], "a": 2}`, strings.Repeat(`{"a":`, 20) + "1" + strings.Repeat("}", 20),
	} {
		client.Send("f/p/l/d", payload)
	}
	client.Send("f/d", `{"ts": 1710324000, "a": 3}`)
	client.Send("f/x/y/z", `{"ts": 1710324001, "a": 4, "plant": "p", "line": "l", "device": "d"}`)
	r.await(everything+", value", "p/l/d a 0 2", "p/l/d a 0 doubtful time:1", "p/l/d a 1 4", "p/l/d a now doubtful time:1", "p/l/d a now doubtful time:1",
		"p/l/d time 0 doubtful time:1710324001", "p/l/d ts now doubtful time:2024-03-13 10:00:00", "p/l/d ts now doubtful time:12345")
	r.awaitRefused("retained", `f/p/l/d: the message is not JSON: unexpected end of JSON input | {"a": 1`, `\xFF\x00`, "{sensor} | 5", "--time-zone", "12345", "could be the time", "line break", "| [1, 2]", "nested", `"plant" is missing`)
	if counts, err := r.stop(); err != nil || counts.Refused != 8 || counts.Rejected != 6 {
		t.Errorf("got %+v, %v", counts, err)
	}
}

func TestAByteOrderMarkAndAFinalNULAreNoPartOfAnObject(t *testing.T) {
	r := newRig(t, "json", "f/{plant}/{line}/{device}/{sensor}")
	client := r.mustStart()
	client.Send("f/p/l/d/a", "\ufeff"+`{"ts": 1710324000, "value": 1}`)
	client.Send("f/p/l/d/a", `{"ts": 1710324001, "value": 2}`+"\x00")
	client.Send("f/p/l/d/binary", "5\x00")
	r.await(everything, "p/l/d a 0 1", "p/l/d a 1 2")
	r.awaitRefused("not JSON")
}

func TestANumberThatJSONLacksCostsOnlyItself(t *testing.T) {
	r := newRig(t, "json", "f/#")
	client := r.mustStart()
	client.Send("f/p/l/d", `{"ts": 1710324000, "a": NaN, "b": 1, "NaN": "\" NaN inf", "c": -nan}`)
	client.Send("f/p/l/d", `{"ts": 1710324001, "a": Infinity, "b": 2, "c": -Infinity, "d": 1e400}`)
	client.Send("f/p/l/d", `{"ts": 1710324002, "a": NaNa}`)
	r.await(everything, `p/l/d NaN 0 '" NaN inf'`, "p/l/d b 0 1", "p/l/d b 1 2")
	r.awaitRefused(`"a" is infinite`, `"c" is infinite`, `"d" is infinite`, "not JSON")
}

func TestLineProtocolGetsWhatItLacksFromItsTopic(t *testing.T) {
	r := newRig(t, "line", "site/+/+", "own/#")
	r.config.Precision, r.config.Names[bridge.PlantName] = time.Second, "p"
	client := r.mustStart()
	client.Send("site/l/d", "# comment\r\nreadings a=1,note=\"two\nlines 5\" 1710324000\r\n\nreadings,device=e,axis=x\\ y a=2 1710324000\nreadings b=3")
	client.Send("site/l/d", `readings note="open 1710324001`)
	client.Send("own/x", "readings,plant=q,line=m,device=f a=4 1710324000\nreadings,plant=q,line=m,device=f a= 1710324001\nreadings,plant=q,line=m,device=f a=5 1710324002000000000")
	client.Send("site/l/d", `readings note="closed" 1710324002`)
	r.await(everything, "p/l/d a 0 1", "p/l/d b now 3", "p/l/d note 0 'two\nlines 5'", "p/l/d note 2 'closed'", "p/l/e a,axis=x y 0 2", "q/m/f a 0 4")
	r.awaitRefused(`note="open`, " a= ", "--precision")
}

func TestMessagesWaitForASubscriberABrokerAndAClusterThatWereAway(t *testing.T) {
	inEachVersion(t, "json", "+/+/+", func(t *testing.T, r *rig) {
		client, sent := r.mustStart(), 0
		send := func() {
			for range 300 {
				sent++
				client.Send("p/l/d", fmt.Sprintf(`{"ts": %d, "v": %d}`, 1710324000+sent, sent))
			}
		}
		send()
		if _, err := r.stop(); err != nil {
			t.Fatal(err)
		}
		send()
		r.mustStart()
		r.cluster.Crash(0, 1, 2)
		send()
		r.broker.Stop()
		r.broker.Restart()
		client = r.broker.Connect(nil)
		send()
		for i := range 3 {
			r.cluster.Restart(i)
		}
		r.await("SELECT count(*) || ' ' || sum(value) || ' ' || (SELECT count(*) FROM rejected_readings) FROM readings", fmt.Sprint(sent, sent*(sent+1)/2, 0))
	})
}

func TestNothingIsAcknowledgedThatNoTableTakes(t *testing.T) {
	inEachVersion(t, "json", "+/+/+", func(t *testing.T, r *rig) {
		r.config.Table = "power"
		r.mustStart().Send("p/l/d", `{"ts": 1710324000, "v": 1}`)
		r.await("SELECT count(*)::text FROM shoal.refused_lines", "1")
		if _, err := r.stop(); !strings.Contains(fmt.Sprint(err), `no table named "power"`) {
			t.Fatal(err)
		}
		r.rows("CREATE TABLE power (ts timestamptz, value float8)")
		_ = r.start() // The queued message can end it before it has subscribed. stop gives the same error.
		r.await("SELECT count(*)::text FROM shoal.refused_lines", "2")
		if _, err := r.stop(); !strings.Contains(fmt.Sprint(err), "LIKE readings") {
			t.Fatal(err)
		}
		r.rows("DROP TABLE power")
		r.rows("CREATE TABLE power (LIKE readings INCLUDING ALL)")
		r.mustStart()
		r.await("SELECT value::text FROM power", "1")
	})
}

func TestNothingIsAcknowledgedToATableOfAnotherType(t *testing.T) {
	for table, value := range map[string]string{"text_readings": "1", "lone": `"on"`} {
		t.Run(table, func(t *testing.T) {
			r := newRig(t, "json", "+/+/+")
			r.rows("CREATE TABLE text_lone (taken int)")
			r.rows("CREATE TABLE lone (LIKE readings INCLUDING ALL)")
			r.config.Table, r.config.ClientID = table, "mine"
			r.mustStart().Send("p/l/d", `{"ts": 1710324000, "state": `+value+`}`)
			r.await("SELECT count(*)::text FROM shoal.refused_lines", "1")
			if counts, err := r.stop(); !strings.Contains(fmt.Sprint(err), "--table") || !strings.Contains(fmt.Sprint(err), "--client-id mine") {
				t.Fatalf("got %+v, %v", counts, err)
			}
			r.config.Table = "readings"
			r.mustStart()
			r.await(everything, "p/l/d state 0 "+strings.ReplaceAll(value, `"`, "'"))
		})
	}
}

func TestASettingThatCannotWorkEndsTheCommand(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	dir := t.TempDir()
	passwords, certificate := filepath.Join(dir, "passwords"), filepath.Join(dir, "broker.pem")
	for _, command := range [][]string{
		{"mosquitto_passwd", "-b", "-c", passwords, "shoal", "secret"},
		{"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=broker", "-addext", "subjectAltName=DNS:broker", "-keyout", certificate + ".key", "-out", certificate},
	} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatal(err, string(output))
		}
	}
	text, _ := os.ReadFile(certificate)
	trusted := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "broker"}
	trusted.RootCAs.AppendCertsFromPEM(text)
	secure := mqtttest.Start(t, "certfile "+certificate, "keyfile "+certificate+".key", "password_file "+passwords)
	mutual := mqtttest.Start(t, "certfile "+certificate, "keyfile "+certificate+".key", "cafile "+certificate, "require_certificate true")
	right := r.config
	right.Broker, right.BrokerTLS = &url.URL{Scheme: "mqtts", Host: secure.Address, User: url.UserPassword("shoal", "secret")}, func() (*tls.Config, error) { return trusted, nil }
	for cause, spoil := range map[string]func(c *Config){
		"<nil>":       func(*Config) {},
		"401":         func(c *Config) { c.Cluster.Token = "wrong" },
		"--broker-ca": func(c *Config) { c.BrokerTLS = nil },
		"--broker-cert": func(c *Config) {
			c.Broker, c.BrokerTLS = &url.URL{Scheme: "mqtts", Host: mutual.Address}, right.BrokerTLS
		},
		"refuses the connection": func(c *Config) {
			c.Broker = &url.URL{Scheme: "mqtts", Host: secure.Address, User: url.UserPassword("shoal", "wrong")}
		},
		"mqtt://HOST":  func(c *Config) { c.Broker = &url.URL{Scheme: "http", Host: secure.Address} },
		"out of order": func(c *Config) { c.Topics = []string{"$share/all/#"} },
		"the last one": func(c *Config) { c.Topics = []string{"a/#/b"} },
		"{site}":       func(c *Config) { c.Topics = []string{"a/{site}"} },
		"--format":     func(c *Config) { c.Format = "xml" },
	} {
		r.config = right
		spoil(&r.config)
		if err := r.start(); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
	}
}

func FuzzFormats(f *testing.F) {
	f.Add("p/l/d", `{"ts": 1710324000, "a": {"v": "x\"", "t": 1710324000, "id": "b"}}`)
	f.Add("p/l/d", `[{"bn": "a", "bt": 1710324000, "bv": 1, "u": "V", "v": 2, "x_": 1}, {"n": "b", "t": -1, "s": 1, "status": {"Code": 24, "y": 1}}]`)
	f.Add("p/l/d", `{"MessageType": "ua-data", "Messages": [{"DataSetWriterId": 1, "Payload": {"a": {"Type": 19, "Body": 5}, "b": {"NodeId": {"Id": 1}, "UaType": 8, "Value": "1"}}}]}`)
	f.Add("p/l/d", `{"tags": {"id": 1, "ts": 1710324000}, "a": 1, "a_quality": 24, "data": [{"ch": 1, "time": {"sec": 1}}, {"ch": 2, "time": "10:00:00", "date": ""}]}`)
	f.Add("p/l/d", "readings,a=b x=\"1\n2\" 5\nreadings y=1")
	f.Add("spBv1.0/g/NBIRTH/n", payloadOf(0, 0, valueOf("a", 1, 12, text(metricString, "x"))))
	f.Fuzz(func(t *testing.T, topic, payload string) {
		config := &Config{Topics: []string{"+/+/+"}, Settings: bridge.Settings{Table: "readings"}}
		topics, _ := parseTopics(config)
		host := newSparkplugHost(config, func(*paho.Publish) {})
		for _, each := range []format{plainFormat{bridge.NewJSONFormat(&config.Settings), topics}, plainFormat{bridge.LineFormat{Precision: 1}, topics}, host} {
			var out bridge.Batch
			each.decode(&message{topic: topic, payload: []byte(payload), arrived: 1}, &out)
			host.release(func() *bridge.Batch { return &out }, true)
			// No message may run on into the next.
			if lines := out.Lines; lineproto.WholeEntries(append(lines, "m a=\"\n"...)) < len(lines) {
				t.Errorf("%q is not whole", lines)
			}
		}
	})
}

func TestATopicsSpareLevelsNameAValueThatHasNoOtherName(t *testing.T) {
	r := newRig(t, "json", "f/{plant}/{line}/{device}/#")
	client := r.mustStart()
	for topic, payload := range map[string]string{
		"a": `{"value": 1, "timestamp_ms": 1710324000000}`, "b": "2", "relay/0": "ON", "data": `{"c": 3}`, "named": `{"sensor": "e", "value": 4}`, "broken": "a: 1}",
	} {
		client.Send("f/p/l/d/"+topic, payload)
	}
	r.await(everything, "p/l/d a 0 1", "p/l/d b now 2", "p/l/d c now 3", "p/l/d e now 4", "p/l/d relay/0 now 'ON'")
	r.awaitRefused("not JSON")
}
