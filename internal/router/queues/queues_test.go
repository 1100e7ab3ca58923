package queues

import (
	"fmt"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// changeOf returns a change of some rows that are the nth contender's own. A lower number is senior.
func changeOf(nth byte, rows int) *command.Change {
	change := &command.Change{Request: command.Request{ID: command.CommitID{nth}.Part(0), Deadline: topology.Stamp(nth)}}
	for i := range rows {
		change.Mutations = append(change.Mutations, backend.Mutation{RowKey: fmt.Sprint(nth, " ", i)})
	}
	return change
}

func TestFullQueuesStillKeepPlacesForFewRows(t *testing.T) {
	var q Queues
	isKept := func(senior *command.Change) bool {
		q.Join(senior, 0)
		junior := changeOf(255, 0)
		junior.Mutations = senior.Mutations[len(senior.Mutations)-1:]
		return q.Ahead(junior, 0) > 0
	}
	if !isKept(changeOf(1, maxRows)) || isKept(changeOf(2, fewRows+1)) || !isKept(changeOf(3, fewRows)) {
		t.Errorf("the queues have %d rows", len(q.byRow))
	}
	if q.Leave(changeOf(1, 0).Request.ID.Contender()); !isKept(changeOf(2, 1000)) {
		t.Error("a place that was given up still takes room")
	}
}
