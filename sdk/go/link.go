package ledgerline

import (
	"context"
	"errors"
	"time"

	pb "ledgerline/ledgerlinepb"
)

const (
	// No call has this tag.
	probeTag = 0
	// The time between probes, while there are calls and while there are none.
	probeInterval     = 100 * time.Millisecond
	idleProbeInterval = 2 * time.Second
	// After so much silence, beyond two round trips, calls go elsewhere.
	distrustAfter = 300 * time.Millisecond
	// After so much the connection is replaced. Bytes that may still be on their way add the time
	// that they would take at slowUpload bytes a second.
	replaceAfter = 3 * time.Second
	slowUpload   = 100_000
	// A window is about what its coordinator serves in this time.
	windowSpan = 250 * time.Millisecond
	// A coordinator is cut off once it has lacked more leaders than another for so long.
	cutOffAfter = 500 * time.Millisecond
	// Nothing is served without the catalog, so its leader counts for more than all the others.
	catalogWeight = 1 << 16
	// Behind a proxy, a coordinator that has lacked a leader for so long is exchanged for another.
	// The time doubles while that does not help.
	redialAfter = time.Second
)

var (
	errConnecting = errors.New("no answer yet")
	errSilent     = errors.New("it does not answer")
	errLacking    = errors.New("it is out of touch with a part of the cluster")
)

// A link is what the client knows of one coordinator. The dispatcher's mutex guards it.
//
// It asks for the leaders at intervals, which shows that the coordinator is alive. Silence is counted
// in sweeps and not by the clock, so a client that was itself paused does not blame the coordinator.
type link struct {
	endpoint
	// isDirect says that the address is known to be the coordinator's own.
	isDirect bool
	// isStandby says that it gets no calls, and is kept only to hear of a given coordinator's removal.
	isStandby bool
	// drop ends the link for good.
	drop   context.CancelFunc
	health health
	// failure is why the link is not trusted. rejection is set too if that was the token.
	failure   error
	rejection *pb.Rejection
	// hangUp ends the present stream, and wake tells its writer that there may be something to send.
	hangUp context.CancelCauseFunc
	wake   chan struct{}

	work, questions lane
	window          int
	leaders         []pb.Leaders_Place
	openGroups      int

	// lack weighs the leaders that the coordinator does not know. behindFor is how long it has been
	// above another's, and lackingFor how long above zero on this stream.
	lack                            int
	behindFor, lackingFor, patience time.Duration

	inflow inflow
	// hasSpoken says that a whole message has come since the last sweep.
	hasSpoken bool

	probe               probeState
	probeSent           time.Time
	sinceProbe, silence time.Duration
	// roundTrip is the shortest that a probe has taken, or 0 before any has been timed.
	roundTrip time.Duration
	// unconfirmed counts the bytes that are not known to have arrived, and beforeProbe those of them
	// that the probe's answer will confirm.
	unconfirmed, beforeProbe int
}

type health int

const (
	// No call is sent until a stream has answered a probe. So a call that meets a dead coordinator
	// or a bad token is known not to have been sent.
	down health = iota
	silent
	trusted
)

type probeState int

const (
	probeDue probeState = iota
	probeOut
	probeAnswered
)

func (l *link) laneOf(c *call) *lane {
	if c.isQuestion {
		return &l.questions
	}
	return &l.work
}

func (l *link) load() int { return l.work.inWindow + l.work.waiting() }

// room is the window, plus the calls that are merely in the network and load nobody.
func (l *link) room() int {
	return l.window + int(int64(l.window)*int64(l.roundTrip)/int64(windowSpan))
}

func (l *link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) opening(hangUp context.CancelCauseFunc) {
	l.hangUp, l.probe, l.silence, l.roundTrip, l.unconfirmed = hangUp, probeDue, 0, 0, 0
}

// takeProbe reports whether a probe should be sent now.
func (l *link) takeProbe(now time.Time) bool {
	if l.probe != probeDue {
		return false
	}
	l.probe, l.probeSent, l.beforeProbe = probeOut, now, l.unconfirmed
	return true
}

func (l *link) probeAnswered(leaders *pb.Leaders, now time.Time) {
	l.probe, l.sinceProbe = probeAnswered, 0
	l.unconfirmed -= l.beforeProbe
	if leaders == nil {
		return
	}
	l.leaders, l.openGroups = leaders.GetDecisionGroups(), int(leaders.GetOpenGroups())
	lack := int(leaders.GetLeaderless())
	if nodes := leaders.GetNodes(); len(nodes) > 0 && nodes[0] < 0 {
		lack += catalogWeight
	}
	if lack > l.lack {
		l.patience = redialAfter
	}
	l.lack = lack
	// A stream's first probe also waits for the token to be checked, so it is not timed.
	if took := now.Sub(l.probeSent); l.health != down && (l.roundTrip == 0 || took < l.roundTrip) {
		l.roundTrip = took
	}
}

func (l *link) heard() {
	l.health, l.silence, l.failure, l.rejection = trusted, 0, nil, nil
}

func (l *link) isCutOff() bool { return l.behindFor >= cutOffAfter }

// compare is a part of each sweep.
func (l *link) compare(leastLack int) {
	l.behindFor += sweepInterval
	if l.lack <= leastLack {
		l.behindFor = 0
	}
	l.lackingFor += sweepInterval
	if l.lack == 0 || l.isDirect || l.health == down {
		l.lackingFor = 0
	} else if l.lackingFor >= l.patience {
		l.lackingFor, l.patience = 0, 2*l.patience
		l.hangUp(errLacking)
	}
}

func (l *link) sweep(isIdle bool) {
	interval := probeInterval
	if isIdle {
		interval = idleProbeInterval
	}
	if l.sinceProbe += sweepInterval; l.probe == probeAnswered && l.sinceProbe >= interval {
		l.probe = probeDue
	}
	if l.hasSpoken {
		l.hasSpoken = false
		l.inflow.reset()
	} else if l.inflow.take() {
		l.silence = 0
	}
	if l.probe != probeAnswered || l.silence > 0 {
		l.silence += sweepInterval
	}
	if l.health == trusted && l.silence > distrustAfter+2*l.roundTrip {
		l.health, l.failure = silent, errSilent
	}
	if l.silence > replaceAfter+time.Duration(l.unconfirmed/slowUpload)*time.Second {
		l.hangUp(errSilent)
	}
	if l.probe == probeDue || l.work.trim() || l.questions.trim() {
		l.wakeWriter()
	}
}
