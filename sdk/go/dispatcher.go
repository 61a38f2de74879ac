package ledgerline

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "ledgerline/ledgerlinepb"
)

const (
	sweepInterval = 20 * time.Millisecond
	// A call that has waited this long follows a change of route.
	slowAfter = 100 * time.Millisecond
	// A call that has waited this long no longer counts against the window, as the protocol asks.
	stuckAfter = 500 * time.Millisecond
	// A message takes no more calls once it has this many, or this many bytes.
	batchCalls = 1024
	batchBytes = 256 << 10
)

var errNoRoom = errors.New("too many calls are in flight")

// The dispatcher owns every call. It queues each for a coordinator, whose stream takes it when the
// window has room. Deadlines, resends and noticing a dead coordinator happen in a periodic sweep,
// so no call needs a timer. Sending a call twice is always safe, because an id has one outcome.
type dispatcher struct {
	routes   atomic.Pointer[routes]
	clock    clock
	lifetime context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup

	mutex    sync.Mutex
	links    []*link
	told     *pb.Coordinators
	calls    map[uint64]*call
	lastTag  uint64
	isClosed bool
}

// startDispatcher is given what its parent was told if it is for a bound client, and otherwise nil.
func startDispatcher(endpoints []endpoint, told *pb.Coordinators) *dispatcher {
	ctx, stop := context.WithCancel(context.Background())
	d := &dispatcher{lifetime: ctx, stop: stop, calls: map[uint64]*call{}, told: told}
	d.clock.takesAnyLead = told != nil
	d.routes.Store(&routes{})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, it := range endpoints {
		d.addLink(it)
	}
	d.chooseStandbys()
	d.running.Go(func() {
		for sleep(ctx, sweepInterval) {
			d.sweep()
		}
	})
	return d
}

func (d *dispatcher) close() {
	d.mutex.Lock()
	d.isClosed = true
	for _, c := range d.calls {
		d.giveUp(c, ErrClosed)
	}
	d.mutex.Unlock()
	d.stop()
	d.running.Wait()
}

// do sends the call until it is answered, its deadline passes or ctx ends.
func (d *dispatcher) do(ctx context.Context, c *call) ending {
	d.start(c, ctx.Err())
	select {
	case <-c.done:
	case <-ctx.Done():
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if c.state != ended {
			d.giveUp(c, ctx.Err())
		}
	}
	return c.ending
}

func (d *dispatcher) start(c *call, contextErr error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.isClosed:
		d.giveUp(c, ErrClosed)
	case contextErr != nil:
		d.giveUp(c, contextErr)
	default:
		d.lastTag++
		c.tag, d.calls[d.lastTag] = d.lastTag, c
		d.enqueue(c)
	}
}

func (d *dispatcher) enqueue(c *call) {
	d.move(c, resting)
	if c.awaitsDate {
		if d.clock.isChecked() {
			d.end(c, &pb.Reply{})
		}
	} else if l := d.routes.Load().linkFor(c); l != nil {
		c.state, c.link = queued, l
		l.laneOf(c).add(c)
		l.wakeWriter()
	}
}

// move changes a call's state, and frees its place in the window.
func (d *dispatcher) move(c *call, state callState) {
	if c.state == inWindow {
		c.link.laneOf(c).inWindow--
	}
	c.state = state
}

func (d *dispatcher) end(c *call, reply *pb.Reply) {
	d.move(c, ended)
	delete(d.calls, c.tag)
	c.reply, c.encoded = reply, nil
	close(c.done)
}

// giveUp ends a call without a reply, and says all that is known of why.
func (d *dispatcher) giveUp(c *call, cause error) {
	if c.cause != nil {
		cause = fmt.Errorf("%w; %v", cause, c.cause)
	}
	for _, l := range d.links {
		if l.failure != nil {
			cause = fmt.Errorf("%w; %s: %v", cause, l.address, l.failure)
		}
	}
	c.cause = cause
	d.end(c, nil)
}

// nextBatch returns what a link may send now: whether a probe, and the encoding of a pb.Calls.
func (d *dispatcher) nextBatch(l *link) (probes bool, batch []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, count := time.Now(), 0
	probes = l.takeProbe(now)
	for _, lane := range []*lane{&l.questions, &l.work} {
		for count < batchCalls && len(batch) < batchBytes {
			c := lane.next(l.room(), now)
			if c == nil {
				break
			}
			if !c.isQuestion && c.sends == 0 && c.isTooLateToSend(now) && lane.trim() {
				c.cause = errNoRoom
				d.giveUp(c, context.DeadlineExceeded)
				continue
			}
			c.state, c.since = inWindow, now
			c.sends++
			lane.inWindow++
			count++
			batch = c.appendTo(batch, now)
		}
	}
	l.unconfirmed += len(batch)
	return probes, batch
}

func (d *dispatcher) takeReplies(l *link, replies *pb.Replies) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, health, leaders := time.Now(), l.health, l.leaders
	openGroups := l.openGroups
	l.window, l.hasSpoken = max(1, int(replies.GetWindow())), true
	for _, reply := range replies.GetReplies() {
		if reply.GetTag() == probeTag {
			l.probeAnswered(reply.GetLeaders(), now)
			if leaders := reply.GetLeaders(); leaders != nil {
				d.clock.hear(leaders.GetLatestMs(), l.probeSent, now)
			}
			if told := reply.GetLeaders().GetCoordinators(); told != nil {
				d.learn(l, told)
			}
		} else if c := d.calls[reply.GetTag()]; c != nil {
			if cause := c.whyNotAnsweredBy(reply); cause == nil {
				d.end(c, reply)
			} else if c.link == l && c.isInFlight() {
				d.move(c, resting)
				c.cause, c.since = cause, now.Add(pauseAfter(reply, c.sends))
			}
		}
		switch reply.GetResponse().(type) {
		case *pb.Reply_Unavailable, *pb.Reply_Rejected:
			// A coordinator can turn calls away even while the thread that serves them is stuck.
		default:
			l.heard()
		}
	}
	if health != l.health || openGroups != l.openGroups || !slices.Equal(leaders, l.leaders) {
		d.routes.Store(chooseRoutes(d.links))
	}
	if l.work.trim() || l.questions.trim() {
		l.wakeWriter()
	}
}

func (d *dispatcher) streamOpening(l *link, hangUp context.CancelCauseFunc) endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	l.opening(hangUp)
	return l.endpoint
}

func (d *dispatcher) streamEnded(l *link, failure error, rejection *pb.Rejection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	l.health, l.failure, l.rejection = down, failure, rejection
	d.routes.Store(chooseRoutes(d.links))
	for _, c := range d.calls {
		if c.link == l && c.isInFlight() {
			d.enqueue(c)
		}
	}
	d.requeue(l)
}

// requeue sends elsewhere the calls that wait for a link.
func (d *dispatcher) requeue(l *link) {
	for _, c := range slices.Concat(l.questions.takeAll(), l.work.takeAll()) {
		if c.state == queued {
			d.enqueue(c)
		}
	}
}

func (d *dispatcher) sweep() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var rejection *pb.Rejection
	leastLack := math.MaxInt
	for _, l := range d.routes.Load().usable {
		leastLack = min(leastLack, l.lack)
	}
	for _, l := range d.links {
		health, wasCutOff := l.health, l.isCutOff()
		l.compare(leastLack)
		if l.sweep(len(d.calls) == 0); health != l.health || wasCutOff != l.isCutOff() {
			d.routes.Store(chooseRoutes(d.links))
		}
		if !slices.Contains(d.routes.Load().usable, l) {
			d.requeue(l)
		}
		if l.rejection != nil {
			rejection = l.rejection
		}
	}
	now, routes := time.Now(), d.routes.Load()
	for _, c := range d.calls {
		waited := now.Sub(c.since)
		switch {
		case !now.Before(c.deadline):
			d.giveUp(c, context.DeadlineExceeded)
		// One coordinator may be late to learn of a new token, so the others get time to take it.
		case rejection != nil && len(routes.usable) == 0 && now.Sub(c.made) > distrustAfter:
			if c.sends > 0 {
				c.sends++ // The rejection is not the answer to the send that was made.
			}
			d.end(c, &pb.Reply{Response: &pb.Reply_Rejected{Rejected: rejection}})
		case c.state == resting && waited >= 0:
			d.enqueue(c)
		case c.isInFlight() && waited >= slowAfter && !slices.Contains(routes.of(c.id).links, c.link):
			d.enqueue(c)
		case c.state == inWindow && waited >= stuckAfter:
			d.move(c, stuck)
		}
	}
}

// sleep reports whether ctx outlasted it.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
