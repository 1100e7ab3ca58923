package client

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	pingPause = time.Second
	// silentPings is how many pings in a row a node must leave unanswered. They are counted, and not
	// timed, so that a pause of this process is not taken for one of the node.
	silentPings = 4
)

// ErrSilent means that work was given up because its node stopped answering. A paused node may still
// carry out the last statement when it goes on.
var ErrSilent = errors.New("the node stopped answering, so the outcome of its last statement is unknown")

// awaitSilence pings a node on a connection of its own. It returns true once the node is silent, and false
// if ctx ends first. Statements have no timeout, and a paused process's kernel answers TCP's keep-alives.
func awaitSilence(ctx context.Context, config *pgx.ConnConfig, pings int) bool {
	var connection *pgx.Conn
	defer func() {
		if connection != nil {
			_ = connection.Close(ctx)
		}
	}()
	ping := func() (err error) {
		once, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		if connection != nil && !connection.IsClosed() {
			return connection.Ping(once)
		}
		connection, err = pgx.ConnectConfig(once, config)
		return err
	}
	for missed := 0; missed < pings; {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pingPause):
		}
		missed++
		// A refusal is an answer too.
		if err := ping(); err == nil || Code(err) != "" {
			missed = 0
		}
	}
	return ctx.Err() == nil
}
