package ledgerline

import (
	"context"
	"math/rand/v2"
	"slices"

	pb "ledgerline/ledgerlinepb"
)

func (d *dispatcher) addLink(to endpoint) {
	ctx, drop := context.WithCancel(d.lifetime)
	l := &link{
		endpoint: to, failure: errConnecting, drop: drop, patience: redialAfter,
		hangUp: func(error) {}, wake: make(chan struct{}, 1),
	}
	// The first link wins ties, so the order differs from client to client.
	d.links = slices.Insert(d.links, rand.N(len(d.links)+1), l)
	d.running.Go(func() { keepStreamOpen(ctx, d, l) })
}

// learn keeps a link to each coordinator that the cluster has, besides those that were given.
// A coordinator that is not called at its own address is behind a proxy, which must not be bypassed.
//
// The learnt ones stand by while the cluster lists every given address. One of those that is down
// may be passing to a restored cluster, and a sale in the old one would then be lost.
func (d *dispatcher) learn(teller *link, told *pb.Coordinators) {
	teller.isDirect = teller.learntFrom != nil || slices.Contains(told.GetAddresses(), teller.address)
	isNews := told.GetCluster() != d.told.GetCluster() || teller.isDirect && told.GetVersion() >= d.told.GetVersion()
	if !isNews || !slices.Contains(d.links, teller) {
		return
	}
	d.told = told
	var addresses []string
	if teller.isDirect {
		addresses = told.GetAddresses()
	}
	d.links = slices.DeleteFunc(d.links, func(l *link) bool {
		if l.learntFrom == nil {
			return false
		} else if l.learntFrom.GetCluster() == told.GetCluster() && slices.Contains(addresses, l.address) {
			l.learntFrom = told
			return false
		}
		l.drop()
		return true
	})
	for _, address := range addresses {
		if !slices.ContainsFunc(d.links, func(l *link) bool { return l.address == address }) {
			sibling := teller.endpoint
			sibling.address, sibling.learntFrom = address, told
			d.addLink(sibling)
		}
	}
	d.chooseStandbys()
	d.routes.Store(chooseRoutes(d.links))
}

func (d *dispatcher) chooseStandbys() {
	hasLostGiven := slices.ContainsFunc(d.links, func(l *link) bool { return !slices.Contains(d.told.GetAddresses(), l.address) })
	for _, l := range d.links {
		l.isStandby = l.learntFrom != nil && !hasLostGiven
	}
}

// known returns every coordinator that there is a link to, and what the cluster last told of them.
func (d *dispatcher) known() (endpoints []endpoint, told *pb.Coordinators) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, l := range d.links {
		endpoints = append(endpoints, l.endpoint)
	}
	return endpoints, d.told
}

func inService(links []*link) []*link {
	return slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return l.isStandby })
}

// cluster is the one that calls go to. It is empty until a coordinator has answered.
func (d *dispatcher) cluster() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.told.GetCluster()
}

// feedSource draws a coordinator that seems well, and if possible not the one that has just failed.
func (d *dispatcher) feedSource(failed string) endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, links := range [][]*link{d.routes.Load().informed, inService(d.links)} {
		others := slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return l.address == failed })
		if len(others) > 0 {
			return others[rand.N(len(others))].endpoint
		}
	}
	return inService(d.links)[0].endpoint
}
