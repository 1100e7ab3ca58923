package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/model"
	"shoal/internal/tools/torture/runner"
)

const (
	// crowdStay is long enough for a node to follow the tracks' ranges and to index them.
	crowdStay = 4 * time.Second
	// A snapshot is held for holdLength. None is then held for as long again, so that replicas forget stamps.
	holdLength = 50 * time.Second
	// endless is later than any position of a track.
	endless = int(2 * trackAge / trackStep)
)

// survey is a query of a track.
type survey struct {
	*track
	model.Query
}

// wholeSurvey lists every reading.
func (t *track) wholeSurvey() *survey {
	return &survey{t, model.Query{To: endless, Width: 1, Columns: []model.Aggregate{model.Count, model.Sum}}}
}

// drawSurvey draws what dashboards ask: mostly windows that end now, by device, by a joined column or by bucket.
func (t *track) drawSurvey() *survey {
	end, length := t.history.Oldest().State().End(), []int{300, 3000, 15_000}[rand.IntN(3)]+rand.IntN(200)
	q := model.Query{From: end - length, To: endless, Classes: []int{0, trackKinds, model.Devices}[rand.IntN(3)]}
	if rand.IntN(4) == 0 {
		q.From = rand.IntN(end)
		q.To = q.From + length
	}
	if rand.IntN(2) == 0 {
		q.Width = []int{250, 3000}[rand.IntN(2)]
	}
	for _, column := range rand.Perm(int(model.Aggregates))[:1+rand.IntN(3)] {
		q.Columns = append(q.Columns, model.Aggregate(column))
	}
	return &survey{t, q}
}

func (v *survey) sql() string {
	source, number := v.tableName(), "value"
	if v.text {
		number = "value::bigint"
	}
	var columns, groups []string
	if v.Width == 1 {
		columns = append(columns, "ts")
	} else if v.Width > 0 {
		columns = append(columns, fmt.Sprintf("time_bucket('%g seconds', ts)", (time.Duration(v.Width)*trackStep).Seconds()))
	}
	if v.Classes == trackKinds {
		source, columns = source+" JOIN torture_kinds USING (plant, line, device)", append(columns, "kind")
	} else if v.Classes > 0 {
		columns = append(columns, "device")
	}
	for i := range columns {
		groups = append(groups, fmt.Sprint(i+1))
	}
	terms := [model.Aggregates]string{"count(*)", "sum(@)", "min(@)", "max(@)", "first(value, ts)", "last(value, ts)", "max(ts)"}
	for _, column := range v.Columns {
		columns = append(columns, strings.ReplaceAll(terms[column], "@", number))
	}
	grouping := "HAVING count(*) > 0"
	if len(groups) > 0 {
		grouping = fmt.Sprintf("GROUP BY %s ORDER BY %[1]s", strings.Join(groups, ", "))
	}
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s %s", strings.Join(columns, ", "), source, v.where(v.From, v.To), grouping)
}

// number turns a cell of an answer into the model's terms: a time, a device, a kind or a number.
func (v *survey) number(cell string) int64 {
	switch {
	case len(cell) == len("d1a") && cell[0] == 'd':
		return int64(cell[1]-'1')*devicesPerLine + int64(cell[2]-'a')
	case strings.Contains(cell, ":"):
		ts, err := time.Parse(timeLayout, cell)
		if err != nil || ts.Sub(v.start)%trackStep != 0 {
			return -1
		}
		return int64(ts.Sub(v.start) / trackStep)
	}
	return integer(strings.TrimPrefix(cell, "k"))
}

// ask runs a survey, and checks that one of the candidates explains the answer. It asks for those once it has that.
func (v *survey) ask(ctx context.Context, s session, candidates func() model.Candidates, expected ...string) error {
	sent := s.node.arena.now()
	result, err := s.run(ctx, v.sql(), expected...)
	if err != nil {
		return err
	}
	answer := make([][]int64, len(result.Rows))
	for i, row := range result.Rows {
		for _, cell := range row {
			answer[i] = append(answer[i], v.number(cell))
		}
	}
	if c := candidates(); !c.Explain(&v.Query, answer) {
		oldest := v.Answer(&c[0])
		s.node.arena.violated("%v, asked at %.3fs, gave an answer that none of %d possible states explains. Unlike the oldest, it has the rows %v, and lacks %v, for: %s",
			s.node, sent.Seconds(), len(c), someRowsBeyond(answer, oldest), someRowsBeyond(oldest, answer), v.sql())
	}
	return nil
}

// someRowsBeyond returns the first few rows that others lack.
func someRowsBeyond(rows, others [][]int64) [][]int64 {
	known := map[string]bool{}
	for _, row := range others {
		known[fmt.Sprint(row)] = true
	}
	rows = slices.DeleteFunc(slices.Clone(rows), func(row []int64) bool { return known[fmt.Sprint(row)] })
	return rows[:min(len(rows), 20)]
}

// askNow runs a survey as a statement by itself.
func (v *survey) askNow(ctx context.Context, n *node) error {
	oldest := v.history.Oldest()
	err := n.withSession(ctx, func(s session) error { return v.ask(ctx, s, oldest.Onward) })
	if err == nil {
		n.arena.Count("surveys")
	}
	return err
}

func (a *arena) anyTrack() *track { return a.tracks[rand.IntN(len(a.tracks))] }

func (l *lap) surveySomewhere(ctx context.Context) {
	// A read may fail; session.run has judged how.
	_ = l.anyTrack().drawSurvey().askNow(ctx, l.anyNode())
}

var positiveGauges = regexp.MustCompile(`(?m)^shoal_(followed_ranges|index_bytes) [1-9]`)

// crowd keeps asking one node, which then follows the tracks' ranges and indexes them by time.
// Those serve the other clients too.
func (l *lap) crowd(ctx context.Context) {
	n := l.anyNode()
	for end := time.Now().Add(crowdStay); time.Now().Before(end) && runner.Sleep(l.ending, time.Millisecond); {
		if l.anyTrack().drawSurvey().askNow(ctx, n) != nil {
			return
		}
	}
	limited, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	metrics, _ := l.clients.Metrics(limited, n.index) // They only show what the run has reached.
	for _, gauge := range positiveGauges.FindAllStringSubmatch(metrics, -1) {
		l.Count("crowds with " + gauge[1])
	}
}

func (l *lap) auditTracks(ctx context.Context) error {
	for _, t := range l.tracks {
		if err := eventually(ctx, "list a track", func() error { return t.wholeSurvey().askNow(ctx, l.witness()) }); err != nil {
			return err
		}
	}
	return nil
}

// hold is a REPEATABLE READ transaction that outlasts laps, deletions and the usual life of a snapshot.
type hold struct {
	session
	track      *track
	candidates model.Candidates
	// began is when it began. Without a connection, it is when the next may.
	began time.Time
}

// readHeld asks one more survey on the held snapshot, or begins or ends a hold.
func (l *lap) readHeld(ctx context.Context) {
	h := &l.hold
	age := time.Since(h.began)
	switch {
	case h.conn == nil && age > 0:
		h.begin(ctx, l.anyNode(), l.anyTrack())
	case h.conn == nil:
	case age > holdLength:
		h.end(ctx)
		h.began = time.Now().Add(holdLength)
	default:
		err := h.track.drawSurvey().ask(ctx, h.session, func() model.Candidates { return h.candidates }, pgerrcode.SnapshotTooOld)
		age = time.Since(h.began)
		switch {
		case err == nil && age > snapshotLife:
			l.Count("surveys of old snapshots")
		case client.Code(err) == pgerrcode.SnapshotTooOld:
			h.judgeSnapshot(h.began, err)
			h.end(ctx)
		case err != nil:
			if _, err := h.run(ctx, "ROLLBACK TO ready"); err != nil {
				h.end(ctx)
			}
		}
	}
}

func (h *hold) begin(ctx context.Context, n *node, t *track) {
	conn, err := n.arena.clients.Connect(ctx, n.index)
	if err != nil {
		return
	}
	*h = hold{session: session{n, conn}, track: t, began: time.Now()}
	oldest := t.history.Oldest()
	if _, err := h.run(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM torture_kinds; SAVEPOINT ready"); err != nil {
		h.end(ctx)
	}
	h.candidates = oldest.Onward()
}

func (h *hold) end(ctx context.Context) {
	if h.conn != nil {
		h.conn.Close(ctx)
	}
	h.conn = nil
}
