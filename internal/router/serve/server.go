// Package serve answers reads and proposes commands at the node's own replicas.
//
// A read is answered only by replicas that have closed its stamp, and its reply names the
// keys that it covers. Any goroutine may call a Server.
package serve

import (
	"bytes"
	"cmp"
	"sync"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/replication/replica"
	"shoal/internal/router/admission"
	"shoal/internal/router/choose"
	"shoal/internal/router/directory"
	"shoal/internal/router/forward"
	"shoal/internal/router/offers"
	"shoal/internal/router/protocol"
	"shoal/internal/router/queues"
	"shoal/internal/router/reorder"
	"shoal/internal/router/sched"
	"shoal/internal/router/txn"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Config is what a Server needs from the node around it.
type Config struct {
	Node topology.NodeID
	// Cores is how many cores the node may use.
	Cores int
	// Host takes the writes. Copies has what can be read, and Open opens views of that.
	Copies    Copies
	Host      *replica.Host
	Open      OpenFunc
	Directory *directory.Directory
	Executor  scan.Executor
	// Catalog returns the newest at hand.
	Catalog func() *catalog.Catalog
	// Room and Sealer may be nil.
	Sealer    Sealer
	Room      Room
	Meter     Meter
	Scheduler sched.Scheduler
	CPU       *cpu.Scheduler
	Sender    *protocol.Sender
	Admission *admission.Controller
	// Forwarder takes the requests that are to be passed on, and Transactions looks up the intents that scans meet.
	Forwarder    *forward.Forwarder
	Transactions *txn.Coordinator
	Tuning       Tuning
}

// Tuning holds the sizes of messages. A zero stands for that of a real node.
type Tuning struct {
	// RelayBytes is forward.Forwarder.ReplyBytes.
	RelayBytes int
	// ReplyBytes bounds the results of a reply that has more than one.
	ReplyBytes int
	// OfferBytes is protocol.OfferBytes, and Windows bounds the commands that the node invites.
	OfferBytes int
	Windows    offers.Windows
}

// A reply's results leave room in a message for all else.
const defaultReplyBytes = 56 << 20

// Copies has the replicas and read replicas of this node, as replica.Host has the former.
type Copies interface {
	choose.Copies
	AwaitClosed(id topology.RangeID, stamp topology.Stamp, done func())
}

// Meter is told what each range costs this node.
type Meter interface {
	RecordReads(id topology.RangeID, whole, served keys.Span, elapsed time.Duration, reads int)
	RecordWrite(id topology.RangeID, span keys.Span, readings int)
}

// Server answers requests from the node's replicas.
type Server struct {
	config    Config
	admission *admission.Controller
	sender    *protocol.Sender

	busy     busyMeter
	serving  servingTable
	staged   stagedLedger
	loans    shares
	lent     lentSensors
	queues   queues.Queues
	offers   *offers.Line
	commits  successions
	held     *reorder.Buffer
	late     latePace
	servings sync.Pool
}

// New returns a Server that is ready for Receive.
func New(config Config) *Server {
	config.Tuning.ReplyBytes = cmp.Or(config.Tuning.ReplyBytes, defaultReplyBytes)
	config.Tuning.OfferBytes = cmp.Or(config.Tuning.OfferBytes, protocol.OfferBytes)
	srv := &Server{config: config, admission: config.Admission, sender: config.Sender}
	srv.serving.requests = map[servedRequest]servedCall{}
	srv.held, srv.offers = srv.newHeld(), offers.NewLine(cmp.Or(config.Tuning.Windows, offers.WindowsFor(config.Cores)))
	srv.servings.New = func() any { return new(serving) }
	return srv
}

// Close cancels the work that the Server does for other nodes.
func (srv *Server) Close() { srv.Disconnected(0) }

// Disconnected cancels the work that the Server does for a node whose link broke.
func (srv *Server) Disconnected(node topology.NodeID) {
	srv.serving.cancelFrom(node)
	srv.offers.Forget(node)
}

// Receive takes a request. It neither blocks nor keeps body, and ignores what it cannot read.
func (srv *Server) Receive(from topology.NodeID, kind protocol.Kind, id uint64, body []byte) {
	request := servedRequest{from, id}
	switch kind {
	case protocol.KindRead:
		srv.startRead(request, bytes.Clone(body))
	case protocol.KindWrite:
		srv.startWrite(request, bytes.Clone(body))
	case protocol.KindOffer:
		srv.takeOffer(request, bytes.Clone(body))
	case protocol.KindProbe:
		progress := protocol.CallTaken
		if !srv.offers.Has(request.call(), srv.now()) {
			progress = srv.serving.progressOf(request, srv.now())
		}
		answer := append(protocol.AppendHeader(nil, protocol.KindAlive, id), byte(progress))
		answer = append(wire.AppendInt(answer, int64(srv.admission.Backlog())), body...)
		in := wire.NewReader(body)
		// A node with no replica says nothing, as it cannot tell the asker where the range has gone.
		if in.Int(); in.Len() > 0 {
			if absent := srv.absence(keys.Key(in.Text())); absent != protocol.NoReplica {
				answer = append(answer, byte(absent))
			}
		}
		_ = srv.sender.Send(from, answer) // The asker probes again.
	case protocol.KindCancel:
		srv.serving.cancel(request)
		invited, _ := srv.offers.End(request.call(), srv.now())
		srv.invite(invited)
	}
}

func (srv *Server) now() time.Duration { return srv.config.Scheduler.Now() }
