package mqtt

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/tools/bridge"
)

// hostRig is a host whose lines are judged as a cluster would: newest has the last of each sensor that is neither late nor future.
type hostRig struct {
	*sparkplugHost
	out    bridge.Batch
	newest map[string]string
	times  map[string]int64
	now    int64
}

func newHostRig() *hostRig {
	r := &hostRig{newest: map[string]string{}, times: map[string]int64{}, now: 1710324100e9}
	r.restart()
	return r
}

func (r *hostRig) restart() {
	r.sparkplugHost = newSparkplugHost(&Config{Settings: bridge.Settings{Table: "readings"}}, func(*paho.Publish) {})
	r.maxFuture = 5 * time.Minute
}

func (r *hostRig) send(topic, payload string) {
	r.now += microsecond
	r.decode(&message{topic: "spBv1.0/g/" + topic, payload: []byte(payload), arrived: r.now}, &r.out)
}

var sensorAndValue = regexp.MustCompile(`sensor=([^ ,]+)(?:,quality=(.+))? value="?([^"]*)"? \d+\n`)

func (r *hostRig) save() {
	r.release(func() *bridge.Batch { return &r.out }, true)
	// Those that are set aside start with a space.
	entries := slices.DeleteFunc(r.out.Entries(), func(entry bridge.Span) bool { return r.out.Text(entry)[0] == ' ' })
	slices.SortStableFunc(entries, func(a, b bridge.Span) int { return cmp.Compare(r.out.TimeOf(a), r.out.TimeOf(b)) })
	for _, entry := range entries {
		found, at := sensorAndValue.FindStringSubmatch(string(r.out.Text(entry))), r.out.TimeOf(entry)
		for sensor, value := range map[string]string{found[1]: found[3], found[1] + ".quality": strings.ReplaceAll(found[2], `\`, "")} {
			if value != "" && at > r.times[sensor] && r.timely(at, r.now) != 0 {
				r.newest[sensor], r.times[sensor] = value, at
			}
		}
	}
	r.out.Lines = nil
}

func judged(code int) string {
	return text(metricProperties, text(propertyKey, "Quality")+text(propertyValue, number(propertyInt, code)))
}

func TestASensorsNewestStatusIsWhatItsNodeLastSaid(t *testing.T) {
	a := func(more string) string { return valueOf("a", 1, 10, double(1)+more) }
	motor := func(more string, members ...string) string {
		var inner string
		for _, name := range members {
			inner += text(templateMetric, text(metricName, name)+number(metricType, 10)+double(1))
		}
		return valueOf("M", 2, templateType, more+text(metricTemplate, inner))
	}
	birth := func(second int, metrics ...string) [2]string {
		return [2]string{"NBIRTH/n", payloadOf(second, 0, metrics...)}
	}
	data := func(second int, metric string) [2]string { return [2]string{"NDATA/n", payloadOf(second, 1, metric)} }
	death, transient := [2]string{"NDEATH/n", bdSeq(0)}, a(number(metricTransient, 1))
	for name, c := range map[string]struct {
		sensor, want string
		messages     [][2]string
	}{
		"a fast clock dies":                {"a", "STALE", [][2]string{birth(300, a(judged(192))), death}},
		"a fast clock is put right":        {"a", "500", [][2]string{birth(300, a(judged(192))), data(100, a(judged(500)))}},
		"one time is far ahead":            {"a", "STALE", [][2]string{birth(0, a("")), data(1e8, a(judged(192))), death}},
		"a transient metric":               {"a", "", [][2]string{birth(0, transient), death, birth(1, transient)}},
		"NaN":                              {"a", "0 (Bad)", [][2]string{birth(0, a("")), data(1, a(double(math.NaN())+judged(0)))}},
		"an infinity":                      {"a", "0 (Bad)", [][2]string{birth(0, a("")), data(1, a(double(math.Inf(1))+judged(0)))}},
		"good again, with no quality":      {"a", "192", [][2]string{birth(0, a("")), data(1, a(judged(500))), data(2, a(""))}},
		"born again, with no quality":      {"a", "192", [][2]string{birth(0, a(judged(500))), birth(1, a(""))}},
		"bad from before the birth":        {"a", "0 (Bad)", [][2]string{birth(5, a("")), data(4, a(judged(0)))}},
		"bad in its history":               {"a", "192", [][2]string{birth(5, a("")), data(4, a(judged(0)+number(metricHistorical, 1)))}},
		"left out of the next birth":       {"a", "STALE", [][2]string{birth(0, a("")), birth(1)}},
		"its device is not born again":     {"a", "STALE", [][2]string{birth(0), {"DBIRTH/n/d", payloadOf(0, 1, a(""))}, birth(1, bdSeq(1)), death}},
		"a member of a bad instance":       {"M/x", "0 (Bad)", [][2]string{birth(0, motor("", "x")), data(1, motor(judged(0), "x"))}},
		"a member that is left out":        {"M/y", "0 (Bad)", [][2]string{birth(0, motor("", "x", "y")), data(1, motor(judged(0)))}},
		"a member whose instance recovers": {"M/y", "192", [][2]string{birth(0, motor(judged(0), "x", "y")), data(1, motor("", "x"))}},
	} {
		r := newHostRig()
		for _, m := range c.messages {
			r.send(m[0], m[1])
			r.save()
		}
		if got := r.newest[c.sensor+".quality"]; got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAnAliasIsNotTrustedAcrossABirthThatWasMissed(t *testing.T) {
	for answers, want := range map[bool]string{true: "1i 9i 1 0", false: "1i 1i 0 3"} {
		// The sequence has started again, or has only a short gap.
		for _, seq := range []int{1, 9} {
			r := newHostRig()
			r.send("NBIRTH/n", payloadOf(0, 7, integer("a", 1, 1), integer("b", 2, 1)))
			r.send("NDATA/n", payloadOf(2, seq, aliased(1, 9), aliased(2, 9)))
			if answers {
				r.send("NBIRTH/n", payloadOf(3, 0, valueOf("other", 1, 3, ""), valueOf("b", 2, 3, "")))
			} else {
				r.release(func() *bridge.Batch { return &r.out }, true)
				r.send("NDATA/n", payloadOf(3, seq+1, aliased(1, 8)))
			}
			aside := strings.Count("\n"+string(r.out.Lines), "\n readings")
			r.save()
			if got := fmt.Sprint(r.newest["a"], " ", r.newest["b"], " ", r.out.Counts.Refused, " ", aside); got != want || r.heldBytes != 0 {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	}
}

func TestTheNextRunMarksWhatAKilledOneLeftAlive(t *testing.T) {
	config := &Config{Broker: &url.URL{Host: "broker"}, Topics: []string{"spBv1.0/#"}, HostID: "h", StateDir: t.TempDir(),
		Settings: bridge.Settings{Format: "sparkplug", Log: slog.New(slog.DiscardHandler)}}
	topics, _ := parseTopics(config)
	r := newHostRig()
	run := func(cluster string, work func()) (marked int) {
		s, err := openSession(config, topics, cluster)
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		r.restart()
		r.recall(s, topics, &r.out)
		marked = len(r.out.Entries())
		work()
		r.save()
		s.write(r.roster(true, true))
		s.write(r.roster(true, true))
		return marked
	}
	live := func() { r.send("NBIRTH/n", payloadOf(0, 0, valueOf("a", 1, 10, double(1)+judged(192)))) }
	run("one", live)
	if marked := run("one", func() { r.send("NDEATH/n", bdSeq(0)) }); marked != 1 || r.newest["a.quality"] != "STALE" || len(r.out.Refused) > 0 {
		t.Errorf("got %v and %v", r.newest, r.out.Refused)
	}
	if marked := run("one", live); marked != 0 || r.newest["a.quality"] != "192" {
		t.Errorf("%d were marked again, which gave %v", marked, r.newest)
	}
	if marked := run("another", func() { r.send("NDEATH/n", bdSeq(0)) }); marked != 0 || len(r.out.Refused) != 1 {
		t.Errorf("in another cluster, %d were marked, and %v recorded", marked, r.out.Refused)
	}
}
