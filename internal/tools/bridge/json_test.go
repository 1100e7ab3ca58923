package bridge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/values/catalog"
)

// at is 2024-03-13T10:00:00Z. A message arrives two hours later.
const at, arrival = 1710324000, 1710331200

// decoded has one subscriber decode some messages, in which @ stands for at, and lists the readings that a node makes of them:
// each sensor, its value, its seconds after at or "now", and the reason if it is rejected.
func decoded(t *testing.T, keys Keys, topic string, payloads ...string) string {
	t.Helper()
	return decodedBy(t, &Settings{Table: "readings", Keys: keys}, topic, payloads...)
}

func decodedBy(t *testing.T, settings *Settings, topic string, payloads ...string) string {
	t.Helper()
	format, source, names := NewJSONFormat(settings), new(Source), [4]string{}
	copy(names[:], strings.SplitN(topic, "/", len(names)))
	source.Give(names, [4]string{})
	var out Batch
	for _, payload := range payloads {
		payload = strings.NewReplacer(`"@"`, `"2024-03-13T10:00:00Z"`, `"@1"`, `"2024-03-13T10:00:01Z"`, "@1", fmt.Sprint(at+1), "@", fmt.Sprint(at)).Replace(payload)
		format.Decode(&Message{Topic: topic, Source: source, Payload: []byte(payload), Arrived: arrival * 1e9}, &out)
	}
	tables := &catalog.Catalog{Tables: map[string]*catalog.Table{"readings": {ID: 1, Name: "readings", Kind: catalog.SeriesTable, Text: 2}}}
	var all []string
	for _, entry := range out.Entries() {
		rules := lineproto.Rules{Tables: tables, Precision: lineproto.Precision(time.Nanosecond), Now: arrival * 1e6, Reject: rejectReasons[reasonOf(out.Text(entry))]}
		made := new(lineproto.Decoder).Decode(out.Text(entry), rules)
		if made.Malformed > 0 {
			t.Errorf("%q: %v", out.Text(entry), made.FirstMalformed)
		}
		for _, r := range made.Readings {
			all = append(all, describe(r))
		}
	}
	if out.Counts.Refused > 0 {
		all = append(all, fmt.Sprint(out.Counts.Refused, " refused"))
	}
	return strings.Join(all, "; ")
}

func describe(r backend.Reading) string {
	text := fmt.Sprint(r.Sensor, "=", r.Value)
	if value, isText := r.Text(); isText {
		text = r.Sensor + "='" + value + "'"
	}
	if _, _, device := r.Device.Names(); device != "d" {
		text = device + "/" + text
	}
	if r.Time == arrival*1e6 {
		text += " now"
	} else if r.Time != at*1e6 {
		text += fmt.Sprintf(" %+g", float64(r.Time-at*1e6)/1e6)
	}
	if r.Detail != nil && r.Detail.Reject != "" {
		text += " " + strings.TrimPrefix(string(r.Detail.Reject), "doubtful ") + "!"
	}
	return text
}

// expectDecoded takes rows of some messages, and then what they make.
func expectDecoded(t *testing.T, keys Keys, topic string, rows ...[]string) {
	t.Helper()
	for _, row := range rows {
		if got, want := decoded(t, keys, topic, row[:len(row)-1]...), row[len(row)-1]; got != want {
			t.Errorf("%s\n got %s\nwant %s", strings.Join(row[:len(row)-1], "\n"), got, want)
		}
	}
}

func TestAMessagesTimeIsItsOwnOrItIsSetAside(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{`{"ts": @, "time": 12.5, "parts": 4711}`, "time=12.5; parts=4711"},
		{`{"time": "10:00", "ts": @, "a": 1}`, "time='10:00'; a=1"},
		{`{"date_time": @, "a": 1}`, `{"Zeitstempel": "@", "b": 1}`, `{"t": @, "c": 1}`, `{"eventTime": @000, "d": 1}`, "a=1; b=1; c=1; d=1"},
		{`{"timestamp": {"seconds": @, "nanos": 5000000}, "a": 1}`, "a=1 +0.005"},
		{`{"date": "2024-03-13", "time": "10:00:00Z", "a": 1}`, "date='2024-03-13'; a=1"},
		{`{"ts": @, "timestamp_ms": @250, "a": 1}`, "a=1 +0.25"},
		{`{"ts": @, "calibrated": "2023-01-01T00:00:00Z", "t": 21}`, "calibrated='2023-01-01T00:00:00Z'; t=21"},
		{`{"t": 21.5, "energy": 1234567890, "fw": "1.2.10"}`, "t=21.5 now; energy=1.23456789e+09 now; fw='1.2.10' now"},
		{`{"booted": "@"}`, "booted='2024-03-13T10:00:00Z' now"},
		{`{"ts": @, "time": @1, "a": 1}`, "time='1710324001' time!; a=1 time!"},
		{`{"ts": 12345, "a": 1}`, "ts='12345' now time!; a=1 now time!"},
		{`{"datetime": "2024-03-13 10:00:00", "a": 1}`, "datetime='2024-03-13 10:00:00' now time!; a=1 now time!"},
		{`{"when": @, "data": {"a": 1}}`, "a=1 now time!; when=1.710324e+09 now time!"},
		{`{"created": 1500000000000, "a": 1}`, "created=1.5e+12 now time!; a=1 now time!"},
		{`{"wann": "13.03.2024 10:00", "a": 1}`, "wann='13.03.2024 10:00' now time!; a=1 now time!"},
		{`{"meta": {"ts": @, "n": 5}, "a": 1}`, "meta.n=5; a=1 now time!"},
		{`{"info": {"ts": @}, "a": 1}`, "a=1 now time!"},
		{`{"ts": "never", "a": {"value": 1, "ts": @}}`, "a=1; ts='never' now time!"},
		{`[{"ts": 1, "a": 5}, {"ts": 2, "a": 5}]`, "ts,element=1='1' now time!; a,element=1=5 now time!; ts,element=2='2' now time!; a,element=2=5 now time!"},
	}...)
}

func TestATimeThatAgreesWithTheArrivalPutsNothingInDoubt(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{`{"a": 1, "last_seen": "2024-03-13T11:59:58Z"}`, "a=1 now; last_seen='2024-03-13T11:59:58Z' now"},
		{`{"a": 1, "last_seen": "2024-03-13T13:00:02+01:00"}`, "a=1 now; last_seen='2024-03-13T13:00:02+01:00' now"},
		{`{"a": 1, "last_seen": 1710331199000}`, "a=1 now; last_seen=1.710331199e+12 now"},
		{`{"a": 1, "e": {"total": 2, "minute_ts": 1710331140}}`, "e.total=2 now; e.minute_ts=1.71033114e+09 now; a=1 now"},
		{`{"meta": {"ts": 1710331199, "n": 5}, "a": 1}`, "meta.n=5 +7199; a=1 now"},
		{`{"info": {"ts": 1710331199}, "a": 1}`, "a=1 now"},
		{`{"a": 1, "when": 1710331170}`, "a=1 now time!; when=1.71033117e+09 now time!"},
		{`{"a": 1, "when": 1710331260}`, "a=1 now time!; when=1.71033126e+09 now time!"},
		{`{"a": 1, "minute_ts": 1710331080}`, "a=1 now time!; minute_ts=1.71033108e+09 now time!"},
		{`{"a": 1, "when": @, "sent": 1710331199}`, "a=1 now time!; when=1.710324e+09 now time!; sent=1.710331199e+09 now time!"},
	}...)
}

func TestValuesThatAKeyTellsApartAreNotOneSensor(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{`[{"TagName": "a", "Value": 1, "ts": @}, {"metric": "b", "reading": 2, "ts": @}]`, "a=1; b=2"},
		{`{"vals": [{"id": "101", "val": 4, "qc": 3, "ts": "@"}, {"id": "102", "val": 0, "qc": 0, "ts": "@"}]}`, "101=4; 101.quality='3 (Good)'; 102=0 bad!; 102.quality='0 (Bad)'"},
		{`{"id": "a", "value": 1, "ts": @}`, `{"id": "b", "value": 2, "ts": @1}`, "id='a'; value=1; id,id=b='b' +1 name!; value,id=b=2 +1 name!"},
		{`[{"Stelle": 1, "value": 1, "ts": @}, {"Stelle": 2, "value": 2, "ts": @1}]`, "Stelle=1; value=1; Stelle,Stelle=2=2 +1 name!; value,Stelle=2=2 +1 name!"},
		{`{"moteid": 1, "data": {"a": 4}, "ts": @}`, `{"moteid": 2, "data": {"a": 85}, "ts": @1}`, "a=4; moteid=1; a,moteid=2=85 +1 name!; moteid=2 +1"},
		{`{"tags": {"Raum": "x"}, "a": 4, "ts": @}`, `{"tags": {"Raum": "y"}, "a": 5, "ts": @1}`, "tags.Raum='x'; a=4; tags.Raum,tags.Raum=y='y' +1 name!; a,tags.Raum=y=5 +1 name!"},
		{`{"sensor": "u", "phase": "L1", "value": 1, "ts": @}`, `{"sensor": "u", "phase": "L2", "value": 2, "ts": @}`, "u.phase='L1'; u=1; u.phase,phase=L2='L2' name!; u,phase=L2=2 name!"},
		{`{"device": {"id": "x"}, "a": 4, "ts": @}`, `{"device": {"id": "y"}, "a": 5, "ts": @1}`, "device.id='x'; a=4; device.id='y' +1; a,device.id=y=5 +1 name!"},
		{`{"machine": {"nr": 1}, "data": {"a": 4}, "ts": @}`, `{"machine": {"nr": 2}, "data": {"a": 5}, "ts": @1}`, "machine.nr=1; a=4; machine.nr=2 +1; a,machine.nr=2=5 +1 name!"},
		{`{"end_device_ids": {"eui": "x"}, "a": 4, "ts": @}`, `{"end_device_ids": {"eui": "y"}, "a": 5, "ts": @1}`,
			"end_device_ids.eui='x'; a=4; end_device_ids.eui='y' +1; a,end_device_ids.eui=y=5 +1 name!"},
		{`{"topic": "x", "payload": 4, "ts": @}`, `{"topic": "y", "payload": 5, "ts": @1}`, "topic='x'; payload=4; topic,topic=y='y' +1 name!; payload,topic=y=5 +1 name!"},
		{`{"WriterGroupName": "x", "DataSetWriterName": "w", "Timestamp": "@", "Payload": {"a": 4}}`, `{"WriterGroupName": "y", "DataSetWriterName": "w", "Timestamp": "@1", "Payload": {"a": 5}}`,
			"w.a=4; w.a,WriterGroupName=y=5 +1 name!"},
		{`{"NodeId": "i=1", "ExtensionFields": {"Oven": "x"}, "Value": 4, "Timestamp": "@"}`, `{"NodeId": "i=1", "ExtensionFields": {"Oven": "y"}, "Value": 5, "Timestamp": "@1"}`,
			"i=1=4; i=1,ExtensionFields.Oven=y=5 +1 name!"},
		// These change, and name nothing.
		{`{"ts": @, "part_serial": "x", "deduplicationId": "1", "order": {"id": 1}, "a": 1}`, `{"ts": @1, "part_serial": "y", "deduplicationId": "2", "order": {"id": 2}, "a": 2}`,
			"order.id=1; part_serial='x'; deduplicationId='1'; a=1; order.id=2 +1; part_serial='y' +1; deduplicationId='2' +1; a=2 +1"},
		{`{"ts": @, "mode": "auto", "batch_id": 1, "humid": 4, "line": 230}`, `{"ts": @1, "mode": "hand", "batch_id": 2, "humid": 5, "line": 231}`,
			"mode='auto'; batch_id=1; humid=4; line=230; mode='hand' +1; batch_id=2 +1; humid=5 +1; line=231 +1"},
		{`{"sensor": "a", "value": 1, "signal": -60, "unit": "C", "ts": @}`, `{"sensor": "a", "value": 2, "signal": -61, "unit": "C", "ts": @1}`, `{"sensor": "b", "value": 3, "unit": "%", "ts": @}`,
			"a=1; a.signal=-60; a.unit='C'; a=2 +1; a.signal=-61 +1; a.unit='C' +1; b=3; b.unit='%'"},
		{`{"ts": @, "probe": 20.5, "tank": 1, "a": 1}`, `{"ts": @1, "probe": 21, "tank": 2, "a": 1}`, `{"ts": @1, "probe": 22, "a": 1}`, "probe=20.5; tank=1; a=1; probe=21 +1; tank=2 +1; a=1 +1; probe=22 +1; a=1 +1"},
		{`{"name": "meter", "v": 230, "ts": @}`, "name='meter'; v=230"},
	}...)
	expectDecoded(t, Keys{}, "p/l/d/temp", []string{`{"id": "x", "channel": "a", "value": 1, "ts": @}`, "temp.id='x'; temp.channel='a'; temp=1"})
}

func TestABadStatusUnderAnyOfItsKeysIsNotSavedAsGood(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d/a", [][]string{
		{`{"value": 0, "ts": @, "OpcQuality": 24}`, "a=0 bad!; a.quality='24'"},
		{`{"value": 0, "ts": @, "Quality": 0, "OpcQuality": 192}`, "a=0; a.Quality=0; a.quality='192'; a.Quality.quality='192'"},
		{`{"value": 0, "ts": @, "q": false}`, "a=0 bad!; a.quality='false'"},
		{`{"value": 0, "ts": @, "Good": false}`, "a=0 bad!; a.quality='Bad'"},
		{`{"value": 0, "ts": @, "quality": {"code": 8}}`, "a=0 bad!; a.quality='8'"},
		{`{"value": 0, "ts": @, "status": 24}`, "a.status=24 status!; a=0 status!"},
		{`{"value": 0, "ts": @, "status": "E"}`, "a.status='E' status!; a=0 status!"},
		{`{"value": 0, "ts": @, "Zustand": "BadSensorFailure"}`, "a=0 status!; a.Zustand='BadSensorFailure' status!"},
		{`{"value": 1, "ts": @, "status": 0}`, "a=1; a.status=0"},
		{`{"value": 1, "ts": @, "status": 192}`, `{"value": 0, "ts": @1, "status": 0}`, "a=1; a.status=192; a.status=0 +1; a=0 +1 bad!; a.quality='0 (Bad)' +1"},
	}...)
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{`{"a": 0, "ts": @, "StatusCode": 2156658688}`, "StatusCode=2.156658688e+09; a=0 bad!; a.quality='2156658688'"},
		{`{"a": 0, "a_quality": "Bad", "b": 1, "ts": @}`, "a=0 bad!; a.quality='Bad'; a_quality='Bad'; b=1"},
		{`{"a": 0, "a_quality": 20, "b": 1, "ts": @}`, "a=0 status!; a_quality=20; b=1"},
		{`{"a": 0, "opc_quality": 24, "ts": @}`, "opc_quality=24 status!; a=0 status!"},
		{`{"a": 1, "quality": 192, "ts": @}`, `{"a": 0, "quality": 24, "ts": @1}`, "a=1; quality=192; quality=24 +1; a=0 +1 bad!; a.quality='24' +1"},
		{`{"a": 1, "status": "Fault", "status_code": 500, "air_quality": "bad", "q": 20, "ts": @}`, "a=1; status='Fault'; status_code=500; air_quality='bad'; q=20"},
	}...)
}

func TestFlagsSettleWhatKeysAre(t *testing.T) {
	keys := Keys{Named: map[string]string{"ts": "meta.when", "device": "moteid", "sensor": "Stelle", "value": "Wert", "quality": "Zustand"}, Sensors: []string{"time", "serial"}, Ignored: []string{"meta"}}
	expectDecoded(t, keys, "p/l/d", [][]string{
		{`{"meta": {"when": @}, "moteid": 2, "Stelle": 7, "Wert": 1, "Zustand": 24}`, "2/7=1 bad!; 2/7.quality='24'"},
		{`{"meta": {"when": @}, "ts": @1, "a": 1}`, "ts=1.710324001e+09; a=1"},
		{`{"time": 12.5, "serial": 1, "a": 1}`, `{"serial": 2, "a": 1}`, "time=12.5 now; serial=1 now; a=1 now; serial=2 now; a=1 now"},
		{`{"meta": {"when": 5}, "ts": @, "a": 1}`, "a=1 time!; meta.when='5' time!"},
	}...)
	if err := (&Keys{Named: map[string]string{"time": "t"}}).Check("json"); err == nil {
		t.Error("a name that no column has was taken")
	}
}

func TestOPCUAsJSONIsReadAsItsSpecificationSays(t *testing.T) {
	const network = `{"MessageId": "27", "MessageType": "ua-data", "PublisherId": "%s", "Messages": [%s]}`
	const set = `{"DataSetWriterId": %d, "SequenceNumber": 4, "MetaDataVersion": {"MajorVersion": 1}, "MessageType": "ua-deltaframe", "Timestamp": "@", %s}`
	one := fmt.Sprintf(set, 1, `"Payload": {"T": 1}`)
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{`{"a": {"UaType": 8, "Value": "-5", "SourceTimestamp": "@", "SourcePicoseconds": 3, "ServerTimestamp": "@1"}}`, "a=-5"},
		{`{"a": {"Value": {"Type": 9, "Body": "7"}, "SourceTimestamp": "0001-01-01T00:00:00Z", "ServerTimestamp": "@"}}`, "a=7"},
		{`{"a": {"UaType": 12, "Value": "007", "SourceTimestamp": "@"}, "b": {"Value": "NaN", "SourceTimestamp": "@"}}`, "a='007'"},
		{`{"a": {"UaType": 11, "Value": 1, "Status": {"Code": 2156658688}, "SourceTimestamp": "@"}}`, "a=1 bad!; a.quality='2156658688'"},
		{`[{"NodeId": "ns=3;s=A", "DisplayName": "T", "Value": 1, "SourceTimestamp": "@"}, {"NodeId": {"Id": 5, "Namespace": 2}, "DisplayName": "T", "Value": 2, "SourceTimestamp": "@"}]`, "ns=3;s=A=1; ns=2;i=5=2"},
		{`{"NodeId": "i=7", "EndpointUrl": "opc.tcp://a", "Timestamp": "@1", "SequenceNumber": 2, "ExtensionFields": {"PublisherId": "x"}, "Value": {"Value": 1, "SourceTimestamp": "@"}}`, "i=7=1"},
		{`{"NodeId": "i=7", "Value": {"StatusCode": {"Symbol": "BadNoCommunication", "Code": 2150694912}, "SourceTimestamp": "@"}}`, "i=7.quality='BadNoCommunication'"},
		{fmt.Sprintf(network, "x", one+", "+fmt.Sprintf(set, 2, `"Payload": {"T": {"Value": 2, "SourceTimestamp": "@1"}, "Time": 3, "Name": "n", "V": {"Type": 11, "Body": 4}}`)), "1.T=1; 2.T=2 +1; 2.V=4; 2.Time=3; 2.Name='n'"},
		{fmt.Sprintf(set, 1, `"DataSetWriterName": "oven", "Status": 2147483648, "Payload": {"T": 1}`), "oven.T=1 bad!; oven.T.quality='2147483648'"},
		{fmt.Sprintf(set, 1, `"Payload": {"T": {"Type": 19, "Body": 2156658688}, "U": {"Code": 2156658688, "Symbol": "BadSensorFailure"}}`), "1.T.quality='2156658688'; 1.U.quality='BadSensorFailure'"},
		{fmt.Sprintf(network, "x", one), fmt.Sprintf(network, "y", one), "1.T=1; 1.T,PublisherId=y,DataSetWriterId=1=1 name!"},
		{fmt.Sprintf(network, "x", `{"DataSetWriterId": 1, "MessageType": "ua-keepalive", "Timestamp": "@"}`), `{"MessageType": "ua-metadata", "MetaData": {"Fields": [{"Name": "T"}]}}`, ""},
	}...)
	expectDecoded(t, Keys{Named: map[string]string{"sensor": "DisplayName"}}, "p/l/d", []string{
		`[{"NodeId": "i=1", "DisplayName": "T", "Value": {"Value": 1, "SourceTimestamp": "@"}}, {"NodeId": "i=2", "DisplayName": "T", "Value": {"Value": 2, "SourceTimestamp": "@"}}]`, "T=1; T,NodeId=i=2=2 name!"})
	expectDecoded(t, Keys{Named: map[string]string{"device": "PublisherId"}}, "p/l/d", []string{fmt.Sprintf(network, "x", one), fmt.Sprintf(network, "y", one), "x/1.T=1; y/1.T=1"})
}

func TestSenMLIsReadAsItsSpecificationSays(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{`[{"bn": "dev:", "bt": @.001, "bu": "A", "bver": 5, "n": "u", "u": "V", "v": 120.1}, {"n": "i", "t": -5, "v": 1.2}, {"bn": "x", "bt": @, "vb": true}]`, "dev:u=120.1 +0.001; dev:i=1.2 -4.999; x=1"},
		{`[{"bn": "a", "bt": @, "bv": 100, "bs": 10}, {"v": 1, "s": 2, "ut": 60}, {"n": "b", "vs": "on"}, {"n": "c", "vd": "aGk"}]`, "a=101; a.sum=12; ab='on'; ac='aGk'"},
		{`[{"n": "a", "v": 1}, {"n": "a", "t": -60, "v": 2}]`, `{"n": "b", "v": 3, "t": @}`, "a=1 now; a=2 +7140; b=3"},
		{`[{"bn": "a", "bt": @, "bu": "%RH", "v": 20}, {"u": "lon", "v": 24}]`, "a,u=%RH=20; a,u=lon=24"},
		{`[{"n": "a", "t": @, "u": "Cel", "v": 20}]`, `[{"n": "a", "t": @1, "u": "K", "v": 293}]`, "a=20; a,u=K=293 +1 name!"},
		{`[{"n": "a", "t": @, "v": 1}, {"n": "b", "t": @, "v": 2, "scale_": 10}]`, "a=1 name!; b=2 name!; b.scale_=10 name!"},
		{`[{"n": "a", "t": @000, "v": 1}, 5]`, "a=1 now time!; a.t='1710324000000' now time!; 1 refused"},
		{`[{"n": "a", "v": 1, "ts": @, "quality": "Bad"}]`, "a=1 bad!; a.quality='Bad'"},
		{`[{"bu": "A"}, {"n": "a", "t": @, "v": 1}, {"n": "b", "t": @, "v": 2}]`, "a=1; b=2"},
		{`[{"bt": -60}, {"n": "a", "v": 1}]`, "a=1 +7140"},
		{`[{"bn": "/3/", "bt": @, "n": "1", "vlo": "1:2"}, {"n": "2", "v": 3}]`, "/3/1.vlo='1:2'; /3/2=3"},
		{`[{"bn": "a", "bt": @, "bver": 11, "v": 1}]`, `[{"bn": "c", "bt": @, "bver": "11", "v": 1}]`, "a=1 name!; c=1 name!"},
		{`[{"n": "a", "t": 268435455, "v": 1}, {"n": "b", "t": 268435456, "v": 2}]`, "a=1 +2.68442655e+08; b=2 -1.441888544e+09"},
		{`{"n": 1, "v": 230, "bt": 3.3}`, "n=1 now; v=230 now; bt=3.3 now"},
	}...)
}

func TestAValueBesideAFailureIsNotGood(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d/a", [][]string{
		{`{"value": 0, "ts": @, "success": false}`, "a=0 bad!; a.quality='Bad'"},
		{`{"value": 0, "ts": @, "error": true}`, "a=0 bad!; a.quality='Bad'"},
		{`{"value": 0, "ts": @, "quality": "Good", "hasError": true}`, "a=0 status!; a.hasError=1 status!; a.quality='Good' status!; a.hasError.quality='Good' status!"},
		{`{"value": 1, "ts": @, "success": true}`, "a=1; a.quality='Good'"},
		{`{"value": 0, "ts": @, "success": 0}`, "a=0 status!; a.success=0 status!"},
		{`{"value": 0, "ts": @, "valid": "false"}`, "a=0 status!; a.valid='false' status!"},
		{`{"value": 0, "ts": @, "error": "no reply"}`, "a=0 status!; a.error='no reply' status!"},
		{`{"value": 0, "ts": @, "error": {"code": 2}}`, "a.error.code=2 status!; a=0 status!"},
		{`{"value": 1, "ts": @, "error": 0.25}`, `{"value": 2, "ts": @1, "error": null, "err": 0, "fault": ""}`, "a=1; a.error=0.25; a=2 +1; a.err=0 +1; a.fault='' +1"},
	}...)
	expectDecoded(t, Keys{}, "p/l/d", []string{`{"rpm": 0, "error": true, "ts": @}`, "error=1; rpm=0 status!"})
	expectDecoded(t, Keys{Sensors: []string{"error"}}, "p/l/d", []string{`{"rpm": 0, "error": true, "ts": @}`, "rpm=0; error=1"})
}

func TestTextUnderAnUnknownKeyMayTellDevicesApart(t *testing.T) {
	one, other := `{"Anlage": "Nord", "a": 4, "ts": @}`, `{"Anlage": "Süd", "a": 5, "ts": @1}`
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{one, other, "Anlage='Nord'; a=4; Anlage,Anlage=Süd='Süd' +1 name!; a,Anlage=Süd=5 +1 name!"},
		{`{"Anlage": "x", "data": {"a": 4}, "ts": @}`, `{"Anlage": "y", "data": {"a": 5}, "ts": @1}`, "a=4; Anlage='x'; a,Anlage=y=5 +1 name!; Anlage='y' +1"},
		{`{"Anlage": "x", "Ton": "c", "ts": @}`, `{"Anlage": "y", "Ton": "c", "ts": @1}`, "Anlage='x'; Ton='c'; Anlage,Anlage=y,Ton=c='y' +1 name!; Ton,Anlage=y,Ton=c='c' +1 name!"},
		{`{"Gruss": "x", "ts": @}`, `{"Gruss": "y", "ts": @1}`, "Gruss='x'; Gruss='y' +1"},
		{`{"Tor": "open", "last_event": "x", "u": "1.5 V", "n": "7", "a": 4, "ts": @}`, `{"Tor": "ajar", "last_event": "y", "u": "1.6 V", "n": "8", "a": 5, "ts": @1}`, `{"Tor": "stuck", "a": 6, "ts": @1}`,
			"Tor='open'; last_event='x'; u='1.5 V'; n='7'; a=4; Tor='ajar' +1; last_event='y' +1; u='1.6 V' +1; n='8' +1; a=5 +1; Tor='stuck' +1; a=6 +1"},
	}...)
	expectDecoded(t, Keys{Sensors: []string{"Anlage"}}, "p/l/d", []string{one, other, "Anlage='Nord'; a=4; Anlage='Süd' +1; a=5 +1"})
	expectDecoded(t, Keys{Named: map[string]string{"device": "Anlage"}}, "p/l/d", []string{one, other, "Nord/a=4; Süd/a=5 +1"})
}

func TestEqualElementsWithNoTimeAreNotOneReading(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d", []string{`[{"parts": 1}, {"parts": 1}]`, "parts,element=1=1 now name!; parts,element=2=1 now name!"})
	var out Batch
	source := new(Source)
	source.Give([4]string{"p", "l", "d"}, [4]string{})
	LineFormat{Precision: 1}.Decode(&Message{Source: source, Payload: []byte("readings parts=1\nreadings parts=1"), Arrived: arrival * 1e9}, &out)
	if len(out.Entries()) != 1 || out.Counts.Refused != 1 {
		t.Errorf("%q are saved, and %d refused", out.Lines, out.Counts.Refused)
	}
}

func TestKafkaConnectsSchemaIsNoReading(t *testing.T) {
	expectDecoded(t, Keys{}, "p/l/d", [][]string{
		{`{"schema": {"type": "struct", "optional": false, "fields": [{"type": "double", "field": "a"}]}, "payload": {"ts": @, "a": 1}}`, "a=1"},
		{`{"payload": [{"n": "a", "t": @, "v": 1}], "schema": null}`, `{"schema": {"type": "struct"}, "payload": null}`, "a=1"},
		{`{"schema": 2, "payload": {"ts": @, "a": 1}}`, "a=1; schema=2 now"},
	}...)
}
