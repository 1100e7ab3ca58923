package node

import (
	"errors"
	"net/http"

	"shoal/internal/server/handover"
	"shoal/internal/system/cpu"
)

// clientPorts are where the node's servers get their connections.
type clientPorts struct {
	sql, http cpu.Acceptor
	// around goes around the HTTP port's handler, unless it is nil.
	around func(http.Handler) http.Handler
}

func (n *Node) openClientPorts(role *roleKeeper) (clientPorts, error) {
	if !n.config.PassClients {
		return clientPorts{sql: n.sqlPort.open(), http: n.httpPort.open()}, nil
	}
	sql, sqlErr := n.passToServer(role, "sql", n.sqlPort, nil)
	web, webErr := n.passToServer(role, "http", n.httpPort, handover.IsWrite)
	return clientPorts{sql, web, web.Handler}, errors.Join(sqlErr, webErr)
}

// passToServer names ports by their nodes' peer addresses, which a cloned cluster does not share. Those that differ in TLS never meet.
func (n *Node) passToServer(role *roleKeeper, kind string, p *port, passes func([]byte) bool) (*handover.Listener, error) {
	if p.secured(n.config.TLS, n.keys.ServerTLS()) != nil {
		kind += "+tls"
	}
	taker := func() string {
		if server, known := n.meta.View().Node(role.homeServer()); known {
			return kind + "/" + server.PeerAddress
		}
		return ""
	}
	listener, err := handover.Listen(p.open(), handover.Config{
		Name: kind + "/" + n.peerPort.advertised, Taker: taker, HasRoom: p.lobby.HasSeats, Passes: passes, Patience: n.config.PassPatience,
	})
	if err == nil {
		n.onClose(func() { _ = listener.Close() }) // Its server may have closed it.
	}
	return listener, err
}
