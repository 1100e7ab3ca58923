package serve

import (
	"context"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/offers"
	"shoal/internal/router/protocol"
	"shoal/internal/values/version"
)

const (
	// reviewInterval bounds how long offers wait in a range that has been split, or has another leader.
	reviewInterval = 25 * time.Millisecond
	// leaderlessPatience is how long a member that knows no leader keeps an offer. Its sender then tries the others.
	leaderlessPatience = 2 * deadline.MaxPause
)

// NeedsRoom reports whether a command of that length may go to another node only once that has said that it has room.
func (srv *Server) NeedsRoom(length int) bool {
	return length >= srv.config.Tuning.OfferBytes && srv.config.Catalog().ClusterVersion >= version.V8
}

// takeRoom counts a command that has come, and returns what is to be called with its reply before that is sent.
func (srv *Server) takeRoom(id servedRequest, request *protocol.WriteRequest, length int) (leave func(*protocol.WriteReply)) {
	if id.from == srv.config.Node || !srv.NeedsRoom(length) && !srv.offers.Has(id.call(), srv.now()) {
		return func(*protocol.WriteReply) {}
	}
	command := &offers.Offer{Offer: protocol.Offer{WriteRequest: *request, Bytes: length}, Call: id.call()}
	srv.place(command, srv.now())
	srv.invite(srv.offers.Arrived(command, srv.now()))
	return func(reply *protocol.WriteReply) {
		invited, isFree := srv.offers.End(id.call(), srv.now())
		reply.HasRoom = isFree && reply.Outcome == protocol.WriteApplied
		srv.invite(invited)
	}
}

// takeOffer invites a large command once there is room for it. It refuses the offer if the command would be.
func (srv *Server) takeOffer(id servedRequest, body []byte) {
	offer := &offers.Offer{Call: offers.Call{From: id.from, ID: id.id}, Came: srv.now()}
	if offer.Decode(body) != nil {
		return
	}
	stays := srv.place(offer, offer.Came)
	if offer.Range != 0 && (!stays || !offer.Ready) {
		srv.config.Host.Rouse(offer.Range)
	}
	if !stays {
		srv.refuseOffer(offer)
		return
	}
	invited, needsReviews := srv.offers.Add(offer, offer.Came)
	if srv.invite(invited); needsReviews {
		srv.config.Scheduler.Go(srv.reviewOffers)
	}
}

// place finds the range in which an offer's command would wait, and reports whether the offer may stay.
func (srv *Server) place(offer *offers.Offer, now time.Duration) bool {
	if offer.Relay {
		offer.Ready = true
		return true
	}
	local := srv.config.Host.Lookup(offer.Span.Start)
	if local == nil || !local.Range.Span.Covers(offer.Span) {
		return false
	}
	leader := local.Leader()
	offer.Range, offer.Ready = local.Range.ID, leader == srv.config.Node
	return !local.Stranded() && (offer.Ready || leader == 0 && now-offer.Came < leaderlessPatience)
}

// reviewOffers runs while any wait.
func (srv *Server) reviewOffers() {
	for pause, waiting := srv.config.Scheduler.NewSignal(), true; waiting; {
		pause.Wait(context.Background(), reviewInterval)
		now := srv.now()
		review := srv.offers.Review(now, func(offer *offers.Offer) bool { return srv.place(offer, now) })
		srv.invite(review.Invited)
		for _, offer := range review.Misplaced {
			srv.refuseOffer(offer)
		}
		for _, offer := range review.Expired {
			srv.answerWrite(requestOf(offer.Call), &protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: srv.admission.Shed()}, 0)
		}
		waiting = review.Waiting
	}
}

func (srv *Server) refuseOffer(offer *offers.Offer) {
	reply := srv.handBack(&offer.WriteRequest)
	if reply.Absence == protocol.NoReplica {
		reply.Hints = srv.appendCachedHints(nil, offer.Span)
	}
	srv.answerWrite(requestOf(offer.Call), reply, 0)
}

func (srv *Server) invite(calls []offers.Call) {
	for _, call := range calls {
		_ = srv.sender.Send(call.From, protocol.AppendHeader(nil, protocol.KindInvite, call.ID)) // The invitation lapses, and the sender's probes find it gone.
	}
}

func requestOf(call offers.Call) servedRequest { return servedRequest{call.From, call.ID} }

func (r servedRequest) call() offers.Call { return offers.Call{From: r.from, ID: r.id} }
